// Pure functions from the API's answers to the elements that describe fleets, hosts, nodes and previews.
import { badge, capital, cellName, clock, colourOf, count, date, empty, h, percent, plural, words } from "./dom.js";
import { reason as reasonOf } from "./rollout.js";

const link = (name) => ({ href: `#fleet=${encodeURIComponent(name)}`, "data-key": name });

// The phase Paused has several causes. Only an operator's pause is called that here.
function stateOf(fleet) {
  if (fleet.deleting) return "Deleting";
  if (fleet.asleep) return "Asleep";
  if (!fleet.release) return "NotDeployed";
  if (fleet.phase !== "Paused") return fleet.phase;
  if (fleet.verdict) return "RolloutStopped";
  if (fleet.paused) return "Paused";
  if (fleet.awaitsAcceptance) return "AwaitsAcceptance";
  return fleet.awaitsPromotion ? "AwaitsPromotion" : "Waiting";
}

// A dot shows trouble with health before the phase. The words beside it say which.
const unwell = (fleet) => fleet.health !== "Healthy" && !fleet.asleep && !fleet.deleting;
const dot = (fleet) => h(`i.dot.${unwell(fleet) ? fleet.health : stateOf(fleet)}`);
// A fleet that is not meant to have nodes has nothing wrong with it, but serves nobody.
const healthOf = (fleet) => (fleet.health === "Healthy" && (!fleet.release || fleet.asleep || fleet.deleting) ? "NotServing" : fleet.health);
const healthWords = (fleet) => (fleet.health === "Unknown" ? "Health unknown" : words(healthOf(fleet)));

export function fleetList(fleets, selected) {
  if (fleets.length === 0) return empty("None yet.");
  return h("div", null, fleets.map((f) =>
    h(`a.${f.name === selected ? "selected" : ""}`, link(f.name),
      dot(f), h("b", null, f.name),
      h("small", null, `${healthWords(f)} · ${words(stateOf(f))}`),
      h("small", null, `${f.release ? `release ${f.release}` : "no release"} · ${plural(f.nodes, "node")}`))));
}

export function hostList(hosts) {
  const unusual = hosts.filter((host) => !host.reachable || host.drained || host.slow);
  const state = (host) => (host.drained ? (host.nodes ? "draining" : "drained") : host.reachable ? `slow (${host.slow})` : "unreachable");
  return h("div", null,
    h("p", null, h("i.dot.Ready"), `${count(hosts.length - unusual.length)} ready`),
    unusual.map((host) => h("p", null, h(`i.dot.${host.drained ? "Asleep" : "Paused"}`), `${host.name} ${state(host)}`)));
}

function butGroups({ groups = [], release }) {
  const behind = groups.filter((group) => group.releases?.some((own) => own < release));
  return behind.length > 0 ? `, except those of ${behind.map((group) => group.name).join(" and ")}` : "";
}

export function title(status, paused, url) {
  const judged = status.judgedUntil ? ` It is still being judged, until ${clock(status.judgedUntil)}.` : "";
  const held = paused && status.done ? " Rollouts are paused: the next release will wait for Resume." : "";
  const reason = status.verdict ? `No more cells will move to release ${status.release}.` : reasonOf(status) || (status.done ? `Every cell is on release ${status.release}${butGroups(status)}.${judged}` : "");
  return h("div", null,
    h("h1", null, status.name, h(`span.badge.${unwell(status) && status.phase === "Ready" ? "" : stateOf(status)}`, null, words(stateOf(status))),
      !!status.unproven && badge("Unproven"), !!held && h("span.badge.Paused", null, "Rollouts paused"), !!url && address(url)),
    h("p.reason", null, reason, held));
}

const address = (url) => h("a.address", { href: url, rel: "noreferrer", target: "_blank", "data-key": url }, url);

export function slowHosts(hosts, nodeList) {
  return h("div", null, hosts.filter((host) => host.slow).map((host) =>
    h("section.banner.Paused", null, h("b", null, `${host.name} is slow (${host.slow})`),
      h("span.muted", null, ` · it has ${plural(nodeList.filter((node) => node.host === host.name).length, "node")} of this fleet`),
      h("p", null, capital(host.slowDetail ?? "")))));
}

export function health(status, failures) {
  return h(`section.banner.${healthOf(status)}`, null,
    h("b", null, healthWords(status), !!failures && healthOf(status) === "Healthy" && " overall"), !!failures && h("span", null, ` · ${failures}`),
    status.problems.length > 0 && h("ul", null, status.problems.map((problem) => h("li", null, problem))));
}

export function summary(status, history) {
  const figure = (label, value, note) => h("div", null, h("small", null, label), h("b", null, value), h("small", null, note));
  const restoring = status.nodeList.reduce((sum, node) => sum + node.restoring, 0);
  const moved = h(`div.${colourOf(status.release, history)}`);
  moved.style.width = `${100 * status.moved}%`;
  return h("div", null,
    h("div.figures", null,
      figure("Release", status.release || "none", history.at(-1)?.cause ?? "Run sluice deploy."),
      figure("Moved", percent(status.moved), plural(status.rollout?.steps ?? 0, "step")),
      figure("Nodes", count(status.nodes), status.unplaced ? `${status.unplaced} more have no host` : status.sizeReason ?? ""),
      figure("Cells", count(status.cells), restoring ? `${count(restoring)} restoring` : ""),
      figure("Migration", status.schemas?.[0]?.migrations ?? "none", schemas(status))),
    h("div.bar", { role: "progressbar", "aria-label": "Moved", "aria-valuenow": Math.floor(100 * status.moved) }, moved));
}

function schemas(status) {
  const counts = (status.schemas ?? []).map((s) => `${count(s.cells)} at ${s.migrations}`);
  if (status.unknownSchemas) counts.push(`${count(status.unknownSchemas)} not yet known`);
  return counts.join(", ");
}

const roomyNodes = 18;

// Small tiles are one stop for the Tab key. The chosen one is described below them.
export function nodes(status, history, chosenName) {
  if (status.nodeList.length === 0) return empty(status.asleep ? "Asleep: the next request wakes it." : "No node runs.");
  const list = status.nodeList.toSorted((a, b) => a.host.localeCompare(b.host, "en", { numeric: true }) || a.release - b.release || a.name.localeCompare(b.name));
  const roomy = list.length <= roomyNodes;
  const chosen = list.find((node) => node.name === chosenName);
  const facts = (node) => `${node.state} · ${plural(node.cells, "cell")}${node.restoring ? ` · ${count(node.restoring)} restoring` : ""}`;
  const label = (node) => `${node.name} on ${node.host} · release ${node.release} · ${facts(node)}`;
  const tile = (node) => {
    const look = `node.${node.state}.${colourOf(node.release, history)}`;
    if (roomy) return h(`div.${look}`, null, h("b", null, node.name), h("small", null, `${node.host} · release ${node.release}`), h("small", null, facts(node)));
    return h(`button.${look}`, { title: label(node), "aria-pressed": node === chosen, tabindex: node === (chosen ?? list[0]) ? 0 : -1, "data-key": node.name });
  };
  const groups = Map.groupBy(list.toSorted((a, b) => b.release - a.release), (node) => `${node.release} ${node.state}`);
  const legend = [...groups.values()].map(({ 0: node, length }) =>
    h("span", null, h(`i.node.${node.state}.${colourOf(node.release, history)}`), `${length} ${node.state.toLowerCase()} on release ${node.release}`));
  return h("div", null, h(`div.nodes.${roomy ? "roomy" : ""}`, null, list.map(tile)),
    !roomy && h(`p.chosen.${chosen ? "" : "muted"}`, null, chosen ? label(chosen) : "Choose a node by touch, click or the arrow keys."), h("p.legend", null, legend));
}

export const previewCount = (list) => h("span", null, `${list.length}, of which ${list.filter((p) => p.nodes > 0).length} awake`);

export function previews(list, filter, urlOf) {
  const shown = list.filter((p) => p.name.includes(filter))
    .sort((a, b) => !!a.asleep - !!b.asleep || a.name.localeCompare(b.name, "en", { numeric: true }));
  if (shown.length === 0) return empty(list.length ? "None matches." : "None. Make one with sluice preview create.");
  return h("ul.previews", null, shown.map((p) =>
    h("li", null, h("a.name", link(p.name), dot(p), p.name.split(".")[0]), !!urlOf(p.name) && address(urlOf(p.name)),
      h("small", null, `${unwell(p) ? healthWords(p) : words(stateOf(p))} · release ${p.release}${p.expires ? ` · expires ${date(p.expires)}` : ""}`))));
}

export function events(list) {
  if (list.length === 0) return empty("None yet.");
  return h("ol.events", null, list.toReversed().map((e) =>
    h("li", null, h("time", { title: date(e.time) }, clock(e.time)),
      h(`span.${e.kind === "verdict" ? "alarm" : ""}`, { title: e.kind }, e.message, !!e.cell && h("small", null, "cell ", cellName(e.cell))))));
}
