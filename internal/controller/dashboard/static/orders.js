// Sends the operator's orders, and finds out what became of each.
//
// An order has a request id, so sending it again cannot make it take effect twice. It is kept in the tab's storage, and so
// outlasts a reload and a move to another controller. Its state is one of these:
//
//   sent       It has only just left.
//   unknown    It has had no answer, and may or may not take effect. The page goes on asking.
//   done       It took effect.
//   unchanged  The fleet was already as it asked.
//   refused    It changed nothing, and never will.
//   withdrawn  It did not arrive in time, and can no longer take effect.
//   unsettled  Its outcome is unknown, and the page cannot ask any more.
import { call, isRefusal, patience, reasonOf } from "./api.js";

const retryMillis = 700;
// An older order is withdrawn and not sent again: whoever gave it may no longer want it.
const lifetimeMillis = 60000;

// orders has the latest order for each fleet, until it is dismissed.
let orders = [];
let changed = () => {};

export const all = () => orders;
export const isOpen = (order) => ["sent", "unknown"].includes(order.state);
export const hasSucceeded = (order) => ["done", "unchanged"].includes(order.state);

function store(next) {
  orders = next;
  sessionStorage.setItem("orders", JSON.stringify(orders));
}

function update(order, change) {
  Object.assign(order, change);
  store(orders);
  changed(order);
}

// takeUp goes on with the orders in the tab's storage, in place of any others. It calls onChange with each that changes, or has succeeded.
export function takeUp(onChange) {
  changed = onChange;
  try {
    orders = JSON.parse(sessionStorage.getItem("orders")).filter((order) => order.body.fleet && order.words.done);
  } catch {
    orders = [];
  }
  orders.filter(hasSucceeded).forEach(changed);
  for (const order of orders.filter(isOpen)) {
    order.state = "unknown";
    pursue(order);
  }
}

function add(body, rest) {
  const request = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const order = { body: { ...body, request }, given: Date.now(), ...rest };
  store([...orders.filter((other) => other.body.fleet !== body.fleet), order]);
  changed(order);
  return order;
}

// refuse records an order that the page will not send.
export const refuse = (fleet, words, why) => add({ fleet }, { words, state: "refused", why });

// give sends an order. words has what the page says of it: its verb, and a sentence for when it is done.
export function give(path, body, words) {
  const order = add(body, { path, words, state: "sent" });
  setTimeout(() => order.state === "sent" && update(order, { state: "unknown" }), patience());
  pursue(order);
}

export const dismiss = (request) => store(orders.filter((order) => isOpen(order) || order.body.request !== request));

async function pursue(order) {
  for (let first = order.state === "sent"; orders.includes(order); first = false) {
    const outcome = await attempt(order, first);
    update(order, outcome);
    if (!isOpen(order)) return;
    await new Promise((resolve) => setTimeout(resolve, retryMillis));
  }
}

async function attempt({ path, body, given }, first) {
  const late = Date.now() - given > lifetimeMillis;
  try {
    const { fleet, request, seen } = body;
    const receipt = await (late ? call("withdraw", { fleet, request, seen }) : call(path, body));
    if (!receipt.unchanged) return { state: "done", why: "" };
    return { state: late ? "withdrawn" : "unchanged", why: "" };
  } catch (error) {
    const why = reasonOf(error);
    if (!isRefusal(error)) return { state: "unknown", why };
    // A controller looks for a request's receipt before it refuses the change, but after it has checked the caller and found the fleet.
    const certain = first || !late && [400, 409].includes(error.status);
    return { state: certain ? "refused" : "unsettled", why };
  }
}
