// Pure functions that say what is wrong with the page, and what became of orders.
import { pageAt } from "./api.js";
import { clock, h } from "./dom.js";

// One that seems silent may be up: a browser calls no server whose certificate its user has yet to accept. That takes another tab, so this one keeps its orders.
function otherController({ address, up, leads }) {
  if (up) return h("button", { "data-key": address, "data-controller": address }, `Try ${address}`);
  return h("p", null, leads ? `The leader at ${address} does not answer. This page waits for the next one.` : `${address} does not answer either.`,
    location.protocol === "https:" && h("a.address", { href: pageAt(address), rel: "noreferrer", target: "_blank", "data-key": address }, " Check its certificate in a new tab"));
}

export function trouble({ text, controllers = [] }) {
  return h("div.notice.Paused", null, h("p", null, text), controllers.map(otherController));
}

function describe({ state, words: { verb, done }, why, given }) {
  switch (state) {
    case "sent": return ["RollingOut", `Sending the order to ${verb}…`];
    case "unknown": return ["Paused", `The outcome of the order to ${verb} is not known yet${why ? `: ${why}` : ""}. It may still take effect, and this page goes on asking.`];
    case "done": return ["Ready", `${done} (ordered at ${clock(given)}).`];
    case "unchanged": return ["Ready", `There was no need to ${verb}: that had been done already.`];
    case "refused": return ["Bad", `Could not ${verb}: ${why}`];
    case "withdrawn": return ["Bad", `The order to ${verb}, given at ${clock(given)}, did not take effect, and now never will. Give it again if you still want it.`];
    default: return ["Bad", `The outcome of the order to ${verb} is unknown, and this page cannot find it out: ${why}. If it took effect, the fleet's events have it.`];
  }
}

// order describes one. mayForce offers to give it again by force.
export function order(given, { open, mayForce }) {
  const [look, text] = describe(given);
  const { request } = given.body;
  return h(`div.notice.${look}`, null, h("p", null, text),
    !open && h("button", { "data-key": `dismiss ${request}`, "data-dismiss": request }, "Dismiss"),
    mayForce && h("button.danger", { "data-key": "force", "data-force": "" }, "Roll back anyway"));
}
