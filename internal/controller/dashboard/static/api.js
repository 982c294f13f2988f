// Calls the admin API, and finds the controller that leads.
import { link, onwardFragment } from "./link.js";

const timeoutMillis = 10000;
const leastPatienceMillis = 1500;
const mostPatienceMillis = 6000;

// roundTrip is how long the last answer took. Before the first, it is how long the page did.
let roundTrip = performance.getEntriesByType("navigation")[0]?.responseEnd ?? 0;

// patience is how long a controller may take to answer before it counts as silent. A slow link gets time to connect again too.
export const patience = () => Math.min(leastPatienceMillis + 3 * roundTrip, mostPatienceMillis);

// call fails with the status of a refusal, or with none if there was no answer.
export async function call(path, body = {}, millis = timeoutMillis) {
  const sent = performance.now();
  const response = await fetch(`/v1/${path}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${link().get("token")}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(millis),
  });
  roundTrip = performance.now() - sent;
  if (!response.ok) throw Object.assign(new Error((await response.text()).trim()), { status: response.status });
  return response.json();
}

// isRefusal reports whether a failed call certainly changed nothing, and would fail again.
export const isRefusal = (error) => error.status >= 400 && error.status < 500 && ![408, 429].includes(error.status);

export const reasonOf = (error) => (error.status ? error.message : "the controller does not answer");

export const pageAt = (address) => `${location.protocol}//${address}${location.pathname}`;

// destination is the controller that the page is leaving for, if any.
let destination;

export function moveTo(address) {
  destination = address;
  location.replace(`${pageAt(address)}#${onwardFragment()}`);
}

// moveAgain begins a move that is under way anew, so that it takes the latest orders.
export const moveAgain = () => destination && moveTo(destination);

const probe = (address) => fetch(pageAt(address), { mode: "no-cors", cache: "no-store", signal: AbortSignal.timeout(patience()) }).then(() => address);

// moveIfUp never leaves for a controller that does not answer: the browser's error page would end the link and any open order.
export const moveIfUp = (address) => probe(address).then(moveTo, () => {});

// followLeader leaves for another controller only if this one is silent: one that answers will lead, or pass calls to the next leader.
// It returns the others that the operator may want, and whether each is up.
export async function followLeader() {
  const belief = await call("leader", {}, patience()).catch(() => null);
  if (belief?.leading || belief?.forwards) return [];
  const known = belief ? [belief.leader.adminAddr] : link().get("controllers")?.split(",") ?? [];
  const others = known.filter((address) => address && address !== location.host);
  const up = await Promise.any(others.map(probe)).catch(() => null);
  if (up && !belief) moveTo(up);
  return up && !belief ? [] : others.map((address) => ({ address, up: address === up, leads: !!belief }));
}
