// Keeps a press from doing something other than what the operator saw.

// settleMillis is longer than a double tap, and than it takes to notice that a button has changed.
const settleMillis = 1000;

const reasons = new Map();

// A button that is off keeps the focus, which a disabled one would drop.
function paint(button) {
  const { off, timer } = reasons.get(button);
  button.setAttribute("aria-disabled", !!off || !!timer);
}

function set(button, change) {
  reasons.set(button, { ...reasons.get(button), ...change });
  paint(button);
}

export const turnOff = (button, off) => set(button, { off });

// hold turns a button off for a moment.
export function hold(button) {
  clearTimeout(reasons.get(button)?.timer);
  set(button, { timer: setTimeout(() => set(button, { timer: 0 }), settleMillis) });
}

// mean holds a button whenever what it would do has changed.
export function mean(button, meaning) {
  if (reasons.get(button)?.meaning === meaning) return;
  set(button, { meaning });
  hold(button);
}

let pageTimer;

// holdPage has the whole page ignore presses for a moment, as when a dialog has just uncovered it.
export function holdPage() {
  clearTimeout(pageTimer);
  document.body.ariaBusy = true;
  pageTimer = setTimeout(() => document.body.ariaBusy = null, settleMillis);
}

// fingerPixels is how far a repeated tap may stray.
const fingerPixels = 24;
let lastPress = { x: -Infinity, y: -Infinity };

// isUnderLastPress reports whether another tap in the same place could hit a button.
export function isUnderLastPress(button) {
  const { left, right, top, bottom } = button.getBoundingClientRect();
  const { x, y } = lastPress;
  return Math.max(left - x, x - right, top - y, y - bottom) < fingerPixels;
}

// By the second click of a double click the page may have changed, unseen.
addEventListener("click", (event) => {
  lastPress = event;
  const button = event.target.closest("button");
  if (document.body.ariaBusy || button && (event.detail > 1 || button.ariaDisabled === "true")) {
    event.stopPropagation();
    event.preventDefault();
  }
}, true);
