// Keeps the page in step with the admin API, and turns presses into orders.
import { call, followLeader, moveAgain, moveIfUp, patience, reasonOf } from "./api.js";
import { hold, holdPage, isUnderLastPress, mean, turnOff } from "./buttons.js";
import { charts, failures } from "./charts.js";
import { differences, unaccepted } from "./differences.js";
import { fill, h } from "./dom.js";
import { effect } from "./effect.js";
import * as finder from "./finder.js";
import { fleetURL, onlyLooks, place, remember, remembered, shareLink, signOut, signedIn, takeLink } from "./link.js";
import * as notices from "./notices.js";
import * as orders from "./orders.js";
import * as restores from "./restores.js";
import * as rollout from "./rollout.js";
import * as team from "./team.js";
import * as view from "./view.js";

const refreshMillis = 700;
const trafficMillis = 2000;
const doneShownMillis = 15000;
const keptEvents = 100;
const signIn = "Run sluice dashboard, and open the link that it prints.";

const $ = (id) => document.getElementById(id);
const orderButtons = ["pause", "resume", "promote", "accept", "rollback"].map($);

// shown is the fleet on the page, and so the one that its buttons act on. It is null unless that is the one in the address.
let shown = null;
let cluster = null;
// trouble says why the page is empty or out of date, if it is.
let trouble = null;
let refreshes = 0;
let chosenNode = "";
// leftWrites counts the cells that have writes of the releases that were rolled back.
let leftWrites = {};
// plotted has the traffic, and search the last search, of the fleet that has their id.
let plotted = {};
let search = {};

const chosenFleet = () => place().get("fleet") ?? "";
const latestOrder = () => orders.all().find((order) => order.body.fleet === chosenFleet());
const isBusy = () => !!latestOrder() && orders.isOpen(latestOrder());

// mayForce reports whether a rollback was refused although the fleet has not moved on, which means that its trial failed.
function mayForce(order) {
  const { path, state, body } = order;
  return order === latestOrder() && path === "rollback" && state === "refused" && !body.force && !trouble &&
    !!shown?.rollbackTried && body.with === shown.rollbackTarget && body.seen.id === shown.id && body.seen.release === shown.status.release;
}

// isUndone reports whether a pause or a resume that succeeded no longer holds.
const isUndone = (order, { paused }) => !!order && orders.hasSucceeded(order) && order.path === (paused ? "resume" : "pause");

function drawNotices() {
  const lines = orders.all().map((order) => notices.order(order, { open: orders.isOpen(order), mayForce: mayForce(order) }));
  if (trouble) lines.unshift(notices.trouble(trouble));
  $("notice").hidden = lines.length === 0;
  fill($("notice"), h("div", null, lines));
}

function drawFleet() {
  const { name, id, status, history, paused, previews, events } = shown;
  const traffic = plotted.id === id ? plotted.traffic : null;
  const parts = {
    title: view.title(status, paused, fleetURL(name)),
    health: view.health(status, failures(traffic)),
    "slow-hosts": view.slowHosts(cluster.hosts, status.nodeList),
    freeze: team.freeze(status),
    queue: team.queue(status),
    groups: team.groups(status),
    checks: team.checks(status),
    effect: effect(traffic, history),
    traffic: charts(traffic, Number($("traffic-span").value), history),
    found: finder.result(search.id === id ? search.found : null, cluster.hosts, $("errors-only").checked),
    verdict: rollout.verdict(name, history, status.advice),
    differences: differences(status),
    "left-writes": restores.leftWrites(shown, leftWrites.about === countOccasion() ? leftWrites.cells : undefined),
    restore: restores.restore(status),
    summary: view.summary(status, history),
    stops: rollout.stops(status),
    nodes: view.nodes(status, history, chosenNode),
    rehearsal: rollout.rehearsal(status),
    gate: rollout.gate(status),
    releases: rollout.releases(status, history, traffic?.releases ?? []),
    "preview-count": view.previewCount(previews),
    previews: view.previews(previews, $("preview-filter").value, fleetURL),
    events: view.events(events),
  };
  for (const [part, content] of Object.entries(parts)) fill($(part), content);
  $("effect-section").hidden = $("traffic-section").hidden = $("previews-section").hidden = name.includes(".");
  $("rehearsal-section").hidden = !status.rehearsal;
  $("groups-section").hidden = !status.groups?.length;
  $("checks-section").hidden = !status.checks?.length;
}

const stageOf = ({ seen }) => (seen.group ? `the group ${seen.group}` : `${seen.stage}%`);

function drawButtons() {
  const { id, status, history, paused, rollbackTarget } = shown;
  const held = paused || !!status.verdict;
  const busy = isBusy();
  $("orders").hidden = onlyLooks();
  // Neither takes the other's place under the pointer.
  turnOff($("pause"), busy || held);
  turnOff($("resume"), busy || !held);
  // The target and the status come in two answers, which a new release may fall between.
  turnOff($("rollback"), busy || !rollbackTarget || history.at(-1).release !== status.release);
  turnOff($("promote"), busy);
  mean($("promote"), `${id} ${status.release} ${stageOf(status)} ${status.awaitsPromotion}`);
  $("resume").className = held && !status.verdict ? "primary" : "";
  $("promote").textContent = `Promote past ${stageOf(status)}`;
  if (!status.awaitsPromotion && document.activeElement === $("promote")) $("title").focus();
  $("promote").hidden = !status.awaitsPromotion;
  turnOff($("accept"), busy);
  mean($("accept"), `${id} ${status.release} ${status.awaitsAcceptance}`);
  if (!status.awaitsAcceptance && document.activeElement === $("accept")) $("title").focus();
  $("accept").hidden = !status.awaitsAcceptance;
}

// pausable is the fleet that Pause acts on. A page that loads while nobody leads has only what the tab last showed.
const pausable = () => shown ?? (trouble?.stale && !onlyLooks() ? remembered(chosenFleet()) : null);

function drawOnlyPause({ name }) {
  fill($("title"), h("h1", null, name));
  $("orders").hidden = false;
  for (const button of orderButtons) turnOff(button, button !== $("pause") || isBusy());
}

function draw() {
  document.title = shown ? `${shown.name} · Sluice` : "Sluice";
  fill($("fleets"), cluster ? view.fleetList(cluster.fleets, chosenFleet().split(".").at(-1)) : h("div"));
  fill($("hosts"), cluster ? view.hostList(cluster.hosts) : h("div"));
  $("fleet").hidden = !pausable();
  $("fleet").classList.toggle("bare", !shown);
  for (const id of ["fleet", "fleets", "hosts"]) $(id).classList.toggle("stale", !!trouble?.stale);
  if (shown) {
    drawFleet();
    drawButtons();
  } else {
    if (pausable()) drawOnlyPause(pausable());
    closeDialog();
  }
  drawNotices();
}

// load asks for all that the page shows of a fleet, in one round trip unless the fleet has been made again.
async function load(name, ask) {
  const ref = { fleet: name };
  const earlier = shown?.events ?? [];
  const [status, description, previews, news] = await Promise.all([
    ask("status", ref), ask("describe", ref), ask("previews", ref), ask("events", { ...ref, after: earlier.at(-1)?.seq ?? 0 })]);
  const { id } = status.seen;
  const remade = shown && shown.id !== id;
  const events = remade ? await ask("events", { ...ref, id }) ?? [] : earlier.concat(news ?? []);
  for (const list of ["nodeList", "conditions", "releases", "problems"]) status[list] ??= [];
  return { rollbackChanges: [], ...description, name, id, status, previews, events: events.slice(-keptEvents).filter(isFirstTelling) };
}

// A new leader tells again of an order whose event the last one had shown and not saved.
const isFirstTelling = (e, i, events) => !e.call || !events.slice(0, i).some((other) => other.call === e.call && other.time === e.time);

// Counting reads the history of every cell, so it is done again only when a rollback or a restore has begun or ended.
const countOccasion = ({ id, replaced, status } = shown) => JSON.stringify([id, replaced, status.done, status.restore?.number, status.restore?.ended]);

async function countLeftWrites() {
  const { name, id, status } = shown;
  const replaced = restores.recentlyReplaced(shown);
  const restoring = status.restore && !status.restore.ended;
  if (!replaced?.restoreFlags || restoring || onlyLooks() || leftWrites.about === countOccasion()) return;
  const counting = { about: countOccasion() };
  leftWrites = counting;
  // Without a count, the page gives the command that makes one.
  const plan = await call("restores/plan-undo", { fleet: name, id, rollback: replaced.rollback }).catch(() => null);
  counting.cells = plan?.cells;
}

async function loadTraffic() {
  const { name, id } = shown;
  if (plotted.id !== id) plotted = { id, due: 0 };
  const own = plotted;
  if (performance.now() < own.due) return;
  own.due = Infinity;
  own.traffic = await call("traffic", { fleet: name }).catch(() => own.traffic); // The next refresh says that the page is out of date.
  own.due = performance.now() + trafficMillis;
  draw();
}

async function find() {
  const query = { cell: $("find-cell").value, request: $("find-request").value.trim() };
  const own = { id: shown.id, found: { pending: true } };
  search = own;
  draw();
  own.found = await finder.find(shown, query, $("errors-only").checked);
  draw();
}

// followCell looks the cell up again once its node has changed. Each look is among the fleet's events, so it is not done all the time.
async function followCell({ id, found }) {
  if (id !== shown.id || !finder.isOutdated(found, shown.status)) return;
  await finder.locate(shown, found);
  draw();
}

async function inspect({ found }) {
  found.details = await finder.inspect(shown, found.cell);
  draw();
}

// goStale says that the page is out of date, until it no longer is, and looks for a controller that answers.
async function goStale(why) {
  trouble = { text: `What you see is out of date: ${why}`, stale: true, controllers: trouble?.controllers };
  draw();
  const controllers = await followLeader();
  if (trouble?.stale) trouble.controllers = controllers;
  drawNotices();
}

// empty takes the fleet off the page, and says why.
function empty(text) {
  shown = null;
  trouble = { text };
  draw();
}

async function refresh() {
  const turn = ++refreshes;
  const current = () => turn === refreshes;
  if (!signedIn()) return empty(signIn);

  // A frozen controller keeps its connections open, so silence counts as failure long before a call gives up.
  let silence;
  let over = false;
  const listen = () => {
    clearInterval(silence);
    if (!over) silence = setInterval(() => current() && goStale("the controller does not answer"), patience());
  };
  const ask = (path, body) => call(path, body).finally(listen);
  listen();
  const name = chosenFleet();
  const [lists, loaded] = await Promise.allSettled([Promise.all([ask("fleets"), ask("hosts")]), name ? load(name, ask) : null]);
  over = true;
  listen();
  if (!current()) return;

  if (lists.value) cluster = { fleets: lists.value[0], hosts: lists.value[1] ?? [] };
  const error = lists.reason ?? loaded.reason;
  if (error?.status === 401) {
    signOut();
    cluster = null;
    return empty(`This link has expired, or its token was revoked. ${signIn}`);
  } else if ([403, 404].includes(error?.status)) {
    empty(error.message);
  } else if (error) {
    await goStale(reasonOf(error));
  } else if (name) {
    shown = loaded.value;
    trouble = null;
    remember(shown);
    if (isUndone(latestOrder(), shown)) orders.dismiss(latestOrder().body.request);
    draw();
    countLeftWrites();
    loadTraffic();
    followCell(search);
  } else if (cluster.fleets.length > 0) {
    history.replaceState(null, "", `#${new URLSearchParams({ fleet: cluster.fleets[0].name })}`);
    return refresh();
  } else {
    empty("There is no fleet yet. Create one with sluice apply.");
  }
  setTimeout(() => current() && refresh(), refreshMillis);
}

function closeDialog() {
  if (!$("confirm").open) return;
  $("confirm").close();
  holdPage();
  orderButtons.forEach(hold);
}

// Every order but a pause asks first, and its answer is never where the finger already is, so no repeated tap gives one.
// The button itself acts: a dialog's close event comes late, perhaps after the next question has been asked.
// Evidence is what the question is about, if the dialog would cover that.
function confirm(question, action, act, evidence) {
  $("question").textContent = question;
  $("evidence").hidden = !evidence;
  fill($("evidence"), evidence ?? h("div"));
  $("yes").textContent = action;
  $("yes").onclick = () => {
    closeDialog();
    act();
  };
  hold($("yes"));
  $("confirm").classList.remove("mirrored");
  $("confirm").showModal();
  $("confirm").classList.toggle("mirrored", isUnderLastPress($("yes")));
}

// An order names the page as it was when its button was pressed. The API refuses it if the fleet has moved on.
// A page that is out of date keeps a pause for the next leader, since that can do no harm, and refuses any other order.
function order({ name, status: { seen } }, path, words, rest = {}) {
  orderButtons.forEach(hold);
  if (trouble?.stale && path !== "pause") orders.refuse(name, words, "this page was out of date. Give the order again once it is not.");
  else orders.give(path, { fleet: name, seen, ...rest }, words);
  moveAgain();
}

function orderChanged(order) {
  draw();
  if (orders.isOpen(order)) return;
  if (orders.hasSucceeded(order)) setTimeout(dismiss, doneShownMillis, order.body.request);
  if (signedIn()) refresh();
}

function dismiss(request) {
  orders.dismiss(request);
  drawNotices();
}

function rollBack(page, force) {
  const { release, cause, verdict } = page.history.find((r) => r.release === page.rollbackTarget);
  const question = [
    `Roll ${page.name} from release ${page.status.release} back to release ${release} (${cause})?`,
    ...force ? ["It failed its trial, so requests may fail until the cells are restored."] : [],
    ...page.rollbackChanges,
    ...verdict ? [`That release was judged bad: ${verdict}`] : [],
  ];
  const words = { verb: `roll ${page.name} back to release ${release}`, done: `Began to roll ${page.name} back to release ${release}` };
  confirm(question.join("\n"), force ? "Roll back anyway" : "Roll back", () => order(page, "rollback", words, { with: release, force }));
}

$("no").onclick = closeDialog;
$("pause").onclick = () => {
  const page = pausable();
  order(page, "pause", { verb: `pause ${page.name}`, done: `Paused ${page.name}` });
};
$("promote").onclick = () => {
  const page = shown;
  const what = `release ${page.status.release} of ${page.name} past ${stageOf(page.status)}`;
  confirm(`Promote ${what}?`, "Promote", () => order(page, "promote", { verb: `promote ${what}`, done: `Promoted ${what}` }));
};
$("accept").onclick = () => {
  const page = shown;
  const what = `the differences of release ${page.status.release} of ${page.name}`;
  confirm(`Accept ${what}? Its cells then begin to move.`, "Accept",
    () => order(page, "accept", { verb: `accept ${what}`, done: `Accepted ${what}` }), unaccepted(page.status));
};
$("resume").onclick = () => {
  const page = shown;
  const { release, verdict } = page.status;
  const words = { verb: `resume ${page.name}`, done: `Resumed ${page.name}` };
  if (verdict) confirm(`Release ${release} was judged bad: ${verdict}. Let it spread anyway?`, "Resume", () => order(page, "resume", words, { force: true }));
  else confirm(`Resume the rollouts of ${page.name}? Cells can then move again.`, "Resume", () => order(page, "resume", words));
};
$("rollback").onclick = () => rollBack(shown, false);
for (const id of ["preview-filter", "traffic-span"]) $(id).oninput = draw;
$("errors-only").oninput = () => search.id === shown.id && find();
$("find").onsubmit = (event) => {
  event.preventDefault();
  find();
};
$("found").onclick = ({ target: { dataset } }) => {
  if ("inspect" in dataset) inspect(search);
  if (!dataset.request) return;
  $("find-cell").value = "";
  $("find-request").value = dataset.request;
  find();
};
$("notice").onclick = ({ target: { dataset } }) => {
  if (dataset.controller) moveIfUp(dataset.controller);
  if (dataset.dismiss) dismiss(dataset.dismiss);
  if ("force" in dataset) rollBack(shown, true);
};

function choose(tile) {
  if (!tile?.matches("button.node")) return;
  chosenNode = tile.dataset.key;
  tile.focus();
  draw();
}
$("nodes").onclick = ({ target }) => choose(target);
$("nodes").onkeydown = (event) => {
  const tiles = [...$("nodes").querySelectorAll("button.node")];
  const row = tiles.filter((tile) => tile.offsetTop === tiles[0].offsetTop).length;
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -row, ArrowDown: row }[event.key];
  if (!step) return;
  event.preventDefault();
  choose(tiles[tiles.indexOf(event.target) + step]);
};

// arrive takes the former fleet off the page at once, so that no order meant for the chosen one can go to it.
function arrive() {
  if (shown?.name !== chosenFleet()) empty(chosenFleet() ? `Loading ${chosenFleet()}…` : "Loading…");
  refresh();
}

addEventListener("hashchange", () => {
  if (takeLink()) orders.takeUp(orderChanged);
  arrive();
});
takeLink();
orders.takeUp(orderChanged);
shareLink(arrive);
arrive();
