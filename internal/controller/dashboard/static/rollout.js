// Pure functions from the API's answers to the elements that describe releases and their rollout.
import { badge, capital, colourOf, command, count, date, empty, h, millis, percent, provenance, span } from "./dom.js";

// verdict shows the last release that was judged bad, until one has been completed that is no rollback.
export function verdict(name, history, advice) {
  const last = history.findLast((r) => r.verdict || r.outcome === "Completed" && !r.rollbackTo);
  if (!last?.verdict) return h("div");
  const after = history.at(-1);
  // A verdict's clauses name the route, the cells and a line of the log, which comes last and may have anything in it.
  const [finding, ...logged] = last.verdict.split("; logged: ");
  return h("section.banner.Bad", null,
    h("b", null, `Release ${last.release} was judged bad`),
    after !== last && h("span.muted", null, ` · followed by release ${after.release} (${after.cause})`),
    h("p", null, finding),
    logged.length > 0 && [h("small", null, "One failure said:"), h("pre", null, logged.join("; logged: "))],
    h("p", null, "See why in its logs: ", command(`sluice logs ${name} --release ${last.release}`)),
    !!advice && h("p", null, advice));
}

// reason is the status's, without the gate's name in front. A gate is named for when it is open, so that would say the opposite.
export function reason({ reason, conditions }) {
  const gate = conditions.find((c) => !c.met && reason.startsWith(`${c.name}: `));
  return capital(gate ? reason.slice(gate.name.length + 2) : reason);
}

export function stops(status) {
  const facts = (stop) => [stop.name === "the canary" && `up to ${percent(stop.share)}`, stop.watch > 0 && `for ${span(stop.watch)}`, stop.manual && "needs promotion"];
  const state = (stop) => (stop.state === "Here" && status.verdict ? "Bad" : stop.state);
  return h("ol.stops", null, (status.stops ?? []).map((stop) =>
    h("li", stop.state === "Here" ? { "aria-current": "step" } : null,
      h("b", null, stop.name.replace(/^the (.)/, (_, letter) => letter.toUpperCase())), " ", badge(state(stop)),
      h("small", null, facts(stop).filter(Boolean).join(", ")))));
}

export function rehearsal({ rehearsal }) {
  const rows = [{ route: "Cells migrated and checked", ...rehearsal?.cells }, ...rehearsal?.routes ?? []].filter((row) => row.tried > 0);
  if (rows.length === 0) return empty("Nothing has been rehearsed for this release.");
  const columns = ["tried", "failed", "excused"];
  return h("div", null,
    h("table", null,
      h("tr", null, h("th", null, "On copies"), columns.map((name) => h("th.number.named", null, name))),
      rows.toSorted((a, b) => b.failed - a.failed).map((row) =>
        h(`tr.${row.failed ? "alarm" : ""}`, null, h("td.long", null, row.route), columns.map((name) => h("td.number", null, count(row[name])))))),
    h("small", null, "Excused: it fails on the old release too, or by chance." +
      (rehearsal.cells?.unchecked ? ` App.Check samples the cells that are not whole on a disk, so it has not seen ${count(rehearsal.cells.unchecked)} of the cells.` : "")));
}

export function gate(status) {
  if (status.conditions.length === 0) return empty("No step is waiting.");
  return h("ul.gate", null, status.conditions.toSorted((a, b) => a.met - b.met).map((c) =>
    h(`li.${c.met ? "met" : "unmet"}`, null,
      h("i", { role: "img", "aria-label": c.met ? "met" : "waiting" }, c.met ? "✓" : "!"),
      c.met ? h("code", null, c.name) : h("span", null, capital(c.detail ?? ""), h("small", null, "waits at the gate ", h("code", null, c.name))))));
}

const figureNames = ["Nodes", "Requests", "Errors", "Crashes", "p50 / p99"];

// releases takes its figures from the totals of the traffic. A preview has none, so it shows what its nodes have told this leader.
export function releases(status, history, totals) {
  if (history.length === 0) return empty("None yet.");
  const row = (release) => {
    const seen = status.releases.find((r) => r.release === release.release);
    const met = totals.find((r) => r.release === release.release) ?? seen;
    const figures = met?.requests
      ? [count(seen?.nodes ?? 0), count(met.requests), percent(met.errors / met.requests), seen?.crashes ?? "", `${millis(met.p50)} / ${millis(met.p99)} ms`]
      : [seen?.nodes || "", "", "", seen?.crashes || "", ""];
    const line = h("tr", null,
      h("td", null, h(`i.node.Serving.${colourOf(release.release, history)}`), release.release),
      h("td", null, badge(release.outcome)),
      h("td.long", null, release.cause, h("small", null, [release.by, date(release.created), release.digest.slice(0, 12)].filter(Boolean).join(" · ")), provenance(release)),
      figures.map((figure, i) => h("td.number", { "data-label": figureNames[i] }, figure)));
    return release.verdict ? [line, h("tr", null, h("td.verdict.alarm", { colspan: 8 }, release.verdict))] : [line];
  };
  return h("table.wide", null,
    h("tr", null, ["Release", "Outcome", "Cause"].map((name) => h("th", null, name)),
      figureNames.slice(0, -1).map((name) => h("th.number", null, name)),
      h("th.number", { title: totals.length > 0 ? "How long users waited" : "Upper bounds on a request's time in the app" }, figureNames.at(-1))),
    history.toReversed().flatMap(row));
}
