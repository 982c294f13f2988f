// Pure functions that put releases' waits and failures side by side, and say whether the latest is worse.
import { clock, colourOf, count, date, empty, h, millis, percent, provenance } from "./dom.js";

const shownReleases = 4;
const fewestRequests = 100;
// A wait is longer if it has risen by both of these. A quantile counts once so many waits lie above it.
const longerBy = 1.2;
const longerByNanos = 1e6;
const fewestAbove = 10;

// A share has risen if it has by half, and by more than chance explains: three standard errors.
function shareHasRisen(field, now, before) {
  const [a, b] = [now, before].map((r) => (r[field] ?? 0) / r.requests);
  const pooled = ((now[field] ?? 0) + (before[field] ?? 0)) / (now.requests + before.requests);
  return a > 1.5 * b && a - b > 3 * Math.sqrt(pooled * (1 - pooled) * (1 / now.requests + 1 / before.requests));
}

const share = (name, field) => ({
  name,
  text: (r) => (r[field] ? `${Number((100 * r[field] / r.requests).toPrecision(3))}% (${count(r[field])})` : percent(0)),
  comparable: (...both) => both.every((r) => r.requests >= fewestRequests),
  hasRisen: (now, before) => shareHasRisen(field, now, before),
});

const wait = (field, quantile) => ({
  name: `Wait, ${field}`,
  text: (r) => (r.waits ? `${millis(r[field])} ms` : "none"),
  change: (now, before) => `${now[field] < before[field] ? "−" : "+"}${count(Math.round(100 * Math.abs(now[field] / before[field] - 1)))}%`,
  comparable: (...both) => both.every((r) => r.waits >= fewestRequests && Math.round(r.waits * (1 - quantile)) >= fewestAbove),
  hasRisen: (now, before) => now[field] >= longerBy * before[field] && now[field] - before[field] >= longerByNanos,
});

const measures = [share("Failed", "errors"), share("Refused by Sluice", "refused"), wait("p50", 0.5), wait("p90", 0.9), wait("p99", 0.99)];

const isWorse = (measure, now, before) => !!before && measure.comparable(now, before) && measure.hasRisen(now, before);

function headline(newest, [now, before]) {
  if (now.release !== newest) return h("p", null, `Release ${newest} has had no requests.`);
  if (!before) return h("p", null, `No earlier release has had requests to compare release ${newest} with.`);
  const worse = measures.filter((m) => isWorse(m, now, before)).map((m) => m.name.replace(/^./, (letter) => letter.toLowerCase()).replace(", ", " at "));
  const unknown = measures.filter((m) => !m.comparable(now, before));
  if (worse.length > 0) return h("p.alarm", null, h("b", null, `Release ${newest} is worse than release ${before.release}`), `: ${worse.join(", ")}.`);
  if (unknown.length === measures.length) return h("p", null, `There are too few requests to compare release ${newest} with release ${before.release}.`);
  return h("p", null, h("b", null, `Release ${newest} shows no sign of being worse than release ${before.release}.`),
    unknown.length > 0 && " There are too few requests to compare all waits.");
}

function cell(measure, now, before) {
  const worse = isWorse(measure, now, before);
  const change = !!before && !!measure.change && measure.comparable(now, before) && measure.change(now, before);
  return h(`td.number.${worse ? "alarm" : ""}`, null, measure.text(now), h("small", null, [change, worse && "worse"].filter(Boolean).join(", ")));
}

// effect compares each of the latest releases that have had traffic with the one before it. The newest comes first.
export function effect(traffic, history) {
  const totals = (traffic?.releases ?? []).filter((total) => total.requests > 0).toReversed();
  if (totals.length === 0 || history.length === 0) return empty("No release has had requests yet.");
  const shown = totals.slice(0, shownReleases);
  const heading = ({ release, from, until }) => h("th.number", { scope: "col" },
    h("b", null, h(`i.node.Serving.${colourOf(release, history)}`), `Release ${release}`),
    h("small", null, `${date(1000 * from)} to ${until - from < 86400 ? clock(1000 * until).slice(0, 5) : date(1000 * until)}`),
    provenance(history.find((r) => r.release === release) ?? {}));
  const row = (name, cells) => h("tr", null, h("th", { scope: "row" }, name), cells);
  return h("div", null, headline(history.at(-1).release, totals),
    h("table.sides", null,
      h("tr", null, h("td"), shown.map(heading)),
      row("Requests", shown.map((total) => h("td.number", null, count(total.requests)))),
      measures.map((measure) => row(measure.name, shown.map((total, i) => cell(measure, total, totals[i + 1]))))),
    h("small", null, "Each release is counted over its whole life, and compared with the one to its right. Failed includes refused. Waits are measured at the gateways."));
}
