// Pure functions that plot a fleet's recent traffic by release.
import { clock, colourOf, count, empty, h, plural, svg } from "./dom.js";

// Each plot is drawn in a box of this size, which is then stretched.
const width = 1000;
const height = 100;
const shortestSeconds = 60;

// within returns the traffic of the last so many seconds. Each point gets the part of its step that was counted.
function within({ since, until, stepSeconds, points }, seconds) {
  const from = Math.max(until - seconds, Math.min(since, until - shortestSeconds));
  const shown = points.filter((p) => p.began + stepSeconds > from).toSorted((a, b) => a.began - b.began || a.release - b.release)
    .map((p) => ({ ...p, from: Math.max(p.began, since), to: Math.min(p.began + stepSeconds, until + 1) }));
  return { from, to: until + 1, points: shown };
}

const sum = (points, field) => points.reduce((total, p) => total + p[field], 0);

// failures says in words what a fleet's health may hide: a few users' requests fail.
export function failures(traffic) {
  const { from, points } = traffic?.until ? within(traffic, 600) : { points: [] };
  const errors = sum(points, "errors");
  return errors ? `${count(errors)} of ${plural(sum(points, "requests"), "request")} failed since ${clock(1000 * Math.max(from, traffic.since))}.` : "";
}

// roundUp returns the least of 1, 2 and 5 times a power of ten that is not below a value.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value || 1));
  return [1, 2, 5, 10].map((factor) => Number((factor * power).toPrecision(1))).find((top) => top >= value);
}

// stacked gives each point the span of values that it fills, above the earlier releases' in its step.
function stacked(points, valueOf) {
  const tops = new Map();
  return points.map((p) => {
    const low = tops.get(p.began) ?? 0;
    tops.set(p.began, low + valueOf(p));
    return { ...p, low, high: low + valueOf(p) };
  });
}

const linear = (bars, most) => ({ bottom: 0, top: roundUp(most), place: (value) => value / roundUp(most) });

// logarithmic gives each tenfold rise the same height, so that one spike flattens nothing.
function logarithmic(bars, most) {
  const top = roundUp(most);
  const bottom = 10 ** Math.floor(Math.log10(Math.min(top / 2, ...bars.map((bar) => bar.low || bar.high))));
  return { bottom, top, note: ", log", place: (value) => Math.log(Math.max(value, bottom) / bottom) / Math.log(top / bottom) };
}

function plot(title, unit, bars, { from, to }, history, scale = linear) {
  const drawn = bars.filter((bar) => bar.high > 0 && bar.high >= bar.low);
  const most = Math.max(0, ...drawn.map((bar) => bar.high));
  const { bottom, top, note = "", place } = scale(drawn, most);
  const x = (second) => (width * Math.max(second - from, 0) / (to - from)).toFixed(1);
  const y = (value) => height * (1 - place(value));
  // The least height keeps one error among thousands in sight.
  const box = (bar) => `M${x(bar.from)} ${y(bar.low).toFixed(1)}V${Math.min(y(bar.high), y(bar.low) - 1.5).toFixed(1)}H${x(bar.to)}V${y(bar.low).toFixed(1)}Z`;
  const series = [...Map.groupBy(drawn, (bar) => bar.release)].map(([release, own]) =>
    svg("path", { class: colourOf(release, history), "data-release": release, d: own.map(box).join("") }));
  const marks = history.filter((r) => Date.parse(r.created) / 1000 > from).map((r) => {
    const mark = h("span.mark", { title: `Release ${r.release} began at ${clock(r.created)}: ${r.cause}` }, h("b", null, r.release));
    mark.style.left = `${Math.min(100 * x(Date.parse(r.created) / 1000) / width, 100).toFixed(1)}%`;
    return mark;
  });
  const picture = { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none", role: "img", "aria-label": `${title}: at most ${count(most)} ${unit}` };
  return h("figure", null,
    h("figcaption", null, h("b", null, title), h("small", null, `${count(bottom)} to ${count(top)} ${unit}${note}`)),
    h("div.plot", null, svg("svg", picture, series), marks),
    h("div.axis", null, h("small", null, clock(1000 * from)), h("small", null, clock(1000 * to))));
}

export function charts(traffic, seconds, history) {
  if (!traffic?.until) return empty("Nothing has been counted yet.");
  const shown = within(traffic, seconds);
  const { points } = shown;
  const legend = [...Map.groupBy(points, (p) => p.release)].sort(([a], [b]) => b - a).map(([release, own]) =>
    h("span", null, h(`i.node.Serving.${colourOf(release, history)}`), `release ${release}: ${plural(sum(own, "requests"), "request")}, ${count(sum(own, "errors"))} failed`));
  return h("div", null,
    h("div.charts", null,
      plot("Requests", "a second", stacked(points.filter((p) => p.requests), (p) => p.requests / (p.to - p.from)), shown, history),
      plot("Failed or refused", `in ${traffic.stepSeconds} s`, stacked(points.filter((p) => p.errors), (p) => p.errors), shown, history),
      plot("Waits, p50 to p99", "ms", points.map((p) => ({ ...p, low: p.p50 / 1e6, high: p.p99 / 1e6 })), shown, history, logarithmic)),
    h("p.legend", null, legend, h("span", null, "A dashed line marks where a release began."),
      traffic.since > shown.to - seconds && h("span", null, `Traffic has been counted since ${clock(1000 * traffic.since)}.`)));
}
