// Pure functions that show what a team has arranged: a freeze, a queued deploy, groups and their holds, and checks.
import { capital, date, h, plural, provenance } from "./dom.js";

const by = (who) => (who ? ` by ${who}` : "");

export function freeze({ freeze }) {
  if (!freeze) return h("div");
  return h("section.banner.Paused", null,
    h("b", null, "Releases are frozen"), h("span.muted", null, `${by(freeze.by)}, until ${freeze.until ? date(freeze.until) : "an admin lifts that"}`),
    h("p", null, freeze.reason), h("small", null, "A rollback still passes."));
}

export function queue({ queued }) {
  if (!queued) return h("div");
  return h("section.banner.RollingOut", null,
    h("b", null, "A deploy is queued"), h("span.muted", null, `${by(queued.by)}, since ${date(queued.since)}`),
    h("p", null, queued.cause), provenance(queued), !!queued.reason && h("small", null, `It waits because ${queued.reason}.`));
}

export function groups({ groups = [] }) {
  const facts = (g) => [plural(g.cells, "cell"), g.followers && `${plural(g.followers, "other")} by chance`,
    g.releases?.length && `on release ${g.releases.join(" and ")}`, g.staged && "goes first"].filter(Boolean).join(" · ");
  return h("ul.rows", null, groups.map((g) => h("li", null,
    h("b", null, g.name), " ", !!g.hold && h("span.badge.Paused", null, "Held"), h("small", null, facts(g)),
    !!g.hold && h("small", null, `Held${by(g.hold.by)} until ${date(g.hold.until)}`),
    !!g.misses && h("small", null, `It misses ${g.misses.join(", ")}`),
    !!g.reason && h("small", null, capital(g.reason)))));
}

export function checks({ checks = [] }) {
  return h("ul.rows", null, checks.map((c) => h("li", null,
    h("b", null, c.name), " ", h(`span.badge.Check${c.state}`, null, c.state === "Unasked" ? "Not asked yet" : c.state),
    !!c.detail && h("small", null, capital(c.detail.replace(`${c.name} `, "It "))),
    !!c.failed && h("small", null, `It has failed ${c.failed} of the ${plural(c.failures, "time")} that make a verdict.`))));
}
