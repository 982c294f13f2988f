// A pure function from a status to the elements that show how its release differs from the old one.
import { count, h, plural } from "./dom.js";

const columns = ["Route", "Path", "Difference", "Old", "New", "Samples", "Accepted"];

const paths = {
  status: "how the request or event ended",
  body: "the answer's body",
  header: "the answer's header",
  rows: "the rows that were written or removed",
  timers: "the timers that were set",
  mail: "the mail that was sent",
  feed: "the entries for the feed",
  sockets: "the messages to sockets",
  tasks: "the tasks that were started",
  cell: "the deletion of the cell",
  call: "what was sent to another service",
  network: "whether another service was called",
  sqlite: "the work that SQLite did",
  goroutines: "goroutines that went on running",
  memory: "memory that was kept",
  then: "what the old release does with the new one's writes",
  after: "what the old release does after the new one's migrations",
};

const kinds = {
  "status": "it ends in another way",
  "lets in": "a request that was refused now succeeds",
  "missing": "the old release has it, and the new one does not",
  "type": "it has another type, such as null in place of a list",
  "value": "it has another value",
  "length": "there are more or fewer",
  "order": "the same items come in another order",
  "more work": "it takes several times as many of SQLite's steps or statements",
  "calls out": "only the new release uses the network",
  "no way back": "the old release cannot work with what the new one wrote",
  "stale": "a read still gives the old answer after a write",
  "left behind": "something keeps running, or keeps memory, after the event",
  "exits": "the new release's process ended, or did not start",
  "other cell": "the route's paths go to another cell or to none, and the data stays in the old cell",
  "unfinished": "the route has not been tried, so it may differ",
};

// key explains the paths and kinds in a table. What follows a path's first word is a place within that part.
function key(differences) {
  const explain = (meanings, names) => [...new Set(names)].filter((name) => Object.hasOwn(meanings, name)).map((name) => h("span", null, h("b", null, name), `: ${meanings[name]}`));
  const sampled = differences.filter((d) => d.kind !== "other cell"); // There the path is the route's cell, and no part of an event.
  return h("p.legend", null, explain(paths, sampled.map((d) => d.path?.match(/^[a-z]+/)?.[0])), explain(kinds, differences.map((d) => d.kind)),
    h("span", null, "Users' values are never shown."));
}

function table({ differences, unaccepted = 0 }) {
  const samples = (d) => d.kind === "other cell" ? "" : `${count(d.samples)} of ${count(d.compared)}`;
  const row = (d, i) => [d.route, d.path, d.kind, d.old ?? "", d.new ?? "", samples(d), i < unaccepted ? "no" : "yes"];
  return h("table.wide.differences", null,
    h("tr", null, columns.map((name) => h("th", null, name))),
    differences.map((d, i) => h("tr", null, row(d, i).map((text, column) => h("td", { "data-label": columns[column] }, text)))));
}

function headline(release, { differences, samples, with: old }) {
  if (differences?.every((d) => d.kind === "unfinished")) return `The comparison of releases ${old} and ${release} did not finish`;
  if (differences) return `Release ${release} differs from release ${old}`;
  return samples ? `No difference between releases ${old} and ${release} was found` : `Nothing of release ${release} was compared`;
}

// unaccepted shows what an acceptance would cover.
export function unaccepted({ rollout: { comparison: c } }) {
  const differences = (c.differences ?? []).slice(0, c.unaccepted);
  return h("div", null, table({ differences, unaccepted: differences.length }), key(differences),
    !!c.more && h("p", null, `There ${c.more === 1 ? "is" : "are"} ${plural(c.more, "more difference")}, not shown.`));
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
    !!c.differences && [table(c), key(c.differences)],
    !!c.more && h("p", null, `${plural(c.more, "more difference")}, not shown.`),
    gaps.length > 0 && h("ul", null, gaps.map((gap) => h("li", null, gap))));
}
