// Tells the node whose code has the thread, and when nobody's has. By that the node knows which event to blame for a stall.
import { createHook, executionAsyncResource } from "node:async_hooks";
import { setImmediate } from "node:timers";
import { queue, send } from "./channel.js";
import { Type, Writer } from "./wire.js";

/** Stands for an event's number in this package's own code. */
export const nobody = 0;
/** Stands for an event's number in code that the app began as it loaded. */
export const background = 0xffffffff;

const owner = Symbol("event");

/** A promise, a timer or the like, which belongs to the event whose code made it. */
interface Owned {
  [owner]?: number;
}

/** Whose code runs now, and whose the node takes to be running. */
let running = nobody;
let announced = nobody;
/** The last event that has come, and the last that the node knows to have let go of the thread. */
let received = nobody;
let yielded = nobody;
/** What is to be done when the thread comes free. It is set while that is awaited. */
let whenIdle: (() => void)[] | undefined;
/** Counts the times that the node has been told that the thread is free. */
let spell = 0;

export function followCallbacks(): void {
  createHook({
    init(_id, _type, _trigger, resource: Owned) {
      resource[owner] = running;
    },
    before() {
      goOnWith(executionAsyncResource());
    },
  }).enable();
}

/** Takes the code that runs from now on for that of a resource's owner. */
export function goOnWith(resource: object): void {
  running = (resource as Owned)[owner] ?? nobody;
  announce();
}

export function runningEvent(): number {
  return running;
}

function announce(): void {
  if (running !== nobody && running !== announced) {
    announced = running;
    send(new Writer(Type.enter, running));
    awaitIdle();
  }
}

/** Reports whether an event's code runs now, and the thread has not been free since the node saw that spell. */
export function hogsThread(event: number, seenSpell: number): boolean {
  return running === event && announced === event && spell === seenSpell;
}

/** Tells the node that the thread is free, after code was stopped. The callback that would have done so may have gone with that code. */
export function resume(): void {
  becomeIdle();
}

/** Notes that an event has come. Unless other code has the thread, the node takes this event's to have it. */
export function receive(event: number): void {
  if (announced === nobody && received === yielded) {
    announced = event;
  }
  received = event;
  awaitIdle();
}

/** Runs `f`, and all that it begins, as an event's code. */
export function runAs(event: number, f: () => void): void {
  const before = running;
  running = event;
  try {
    announce();
    f();
  } finally {
    running = before;
  }
}

/** Calls `f` once the thread is free, after the promises that are ready now. The frames that `f` queues are then sent. */
export function onceIdle(f: () => void): void {
  awaitIdle().push(f);
}

function awaitIdle(): (() => void)[] {
  if (!whenIdle) {
    whenIdle = [];
    runAs(nobody, () => setImmediate(becomeIdle));
  }
  return whenIdle;
}

function becomeIdle(): void {
  const waiting = whenIdle ?? [];
  whenIdle = undefined;
  spell = (spell + 1) >>> 0;
  announced = nobody;
  yielded = received;
  queue(new Writer(Type.idle, yielded));
  for (const f of waiting) {
    f();
  }
  send();
}
