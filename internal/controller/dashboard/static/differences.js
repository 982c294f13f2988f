// A pure function from a status to the elements that show how its release differs from the old one.
import { count, h, plural } from "./dom.js";

const columns = ["Route", "Path", "Difference", "Old", "New", "Samples", "Accepted"];

function table({ differences, unaccepted = 0 }) {
  const row = (d, i) => [d.route, d.path, d.kind, d.old ?? "", d.new ?? "", `${count(d.samples)} of ${count(d.compared)}`, i < unaccepted ? "no" : "yes"];
  return h("table.wide.differences", null,
    h("tr", null, columns.map((name) => h("th", null, name))),
    differences.map((d, i) => h("tr", null, row(d, i).map((text, column) => h("td", { "data-label": columns[column] }, text)))));
}

function headline(release, { differences, samples, with: old }) {
  if (differences?.every((d) => d.kind === "unfinished")) return `The comparison of releases ${old} and ${release} did not finish`;
  if (differences) return `Release ${release} differs from release ${old}`;
  return samples ? `No difference between releases ${old} and ${release} was found` : `Nothing of release ${release} was compared`;
}

export function differences({ release, rollout, awaitsAcceptance }) {
  const c = rollout?.comparison;
  if (!c) return h("div");
  const gaps = [
    ...(c.gaps ?? []).map((gap) => `Not compared: ${gap.partly ? "some samples of " : ""}${gap.route}, since ${gap.why}.`),
    c.off && `It was not compared, since ${c.off}.`,
    c.unfinished && `The comparison did not finish: ${c.unfinished}.`,
    c.omitted && `Samples were left out: ${c.omitted}.`,
  ].filter(Boolean);
  return h(`section.banner.${awaitsAcceptance ? "Paused" : ""}`, null,
    h("b", null, headline(release, c)), h("span.muted", null, ` · ${plural(c.samples, "sample")} compared`),
    !!awaitsAcceptance && h("p", null, "No cell moves until the differences are accepted. If they are not meant, deploy a fix or roll back."),
    !!c.differences && [table(c), h("small", null, "Users' values are never shown.")],
    !!c.more && h("p", null, `${plural(c.more, "more difference")}, not shown.`),
    gaps.length > 0 && h("ul", null, gaps.map((gap) => h("li", null, gap))));
}
