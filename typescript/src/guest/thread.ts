// Tells the node whose code has the thread, and when nobody's has. By that the node knows which event to blame for a stall.
import { createHook, executionAsyncResource } from "node:async_hooks";
import { setImmediate } from "node:timers";
import { queue, send } from "./channel.js";
import { Type, Writer } from "./wire.js";

/** The event that some code belongs to. It lasts as long as any of that code may run, which can be longer than the node remembers it. */
export interface Owner {
  readonly id: number;
  readonly cell: string;
  readonly rehearsing: boolean;
}

/** Owns this package's own code. */
export const nobody: Owner = { id: 0, cell: "", rehearsing: false };
/** Owns the code that the app began as it loaded, or that may be any event's. */
export const background: Owner = { id: 0xffffffff, cell: "", rehearsing: false };

export function withOwner(frame: Writer, { cell, rehearsing }: Owner): Writer {
  return frame.text(cell).flag(rehearsing);
}

const owner = Symbol("event");

/** A promise, a timer or the like, which belongs to the event whose code made it. */
interface Owned {
  [owner]?: Owner;
}

/** Whose code runs now, and whose the node takes to be running. */
let running = nobody;
let announced = nobody.id;
/** The last event that has come, and the last that the node knows to have let go of the thread. */
let received = nobody.id;
let yielded = nobody.id;
/** What is to be done when the thread comes free. It is set while that is awaited. */
let whenIdle: (() => void)[] | undefined;
/** Counts the times that the node has been told that the thread is free. */
let spell = 0;

/** The events whose code has set a timer. */
const timed = new WeakSet<Owner>();

export function hasSetTimer(event: Owner): boolean {
  return timed.has(event);
}

export function followCallbacks(): void {
  createHook({
    init(_id, type, _trigger, resource: Owned) {
      resource[owner] = running;
      if (type === "Timeout") {
        timed.add(running);
      }
    },
    before() {
      goOnAs(ownerOf(executionAsyncResource()));
    },
  }).enable();
}

export function ownerOf(resource: object): Owner {
  return (resource as Owned)[owner] ?? nobody;
}

export function goOnAs(next: Owner): void {
  running = next;
  announce();
}

export function runningOwner(): Owner {
  return running;
}

function announce(): void {
  if (running !== nobody && running.id !== announced) {
    announced = running.id;
    send(new Writer(Type.enter, announced));
    awaitIdle();
  }
}

/** Reports whether an event's code runs now, and the thread has not been free since the node saw that spell. */
export function hogsThread(event: number, seenSpell: number): boolean {
  return running.id === event && announced === event && spell === seenSpell;
}

/** Tells the node that the thread is free, after code was stopped. The callback that would have done so may have gone with that code. */
export function resume(): void {
  becomeIdle();
}

/** Notes that an event has come. Unless other code has the thread, the node takes this event's to have it. */
export function receive(event: number): void {
  if (announced === nobody.id && received === yielded) {
    announced = event;
  }
  received = event;
  awaitIdle();
}

/** Runs `f`, and all that it begins, as an event's code. */
export function runAs<T>(event: Owner, f: () => T): T {
  const before = running;
  running = event;
  try {
    announce();
    return f();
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
  announced = nobody.id;
  yielded = received;
  queue(new Writer(Type.idle, yielded));
  for (const f of waiting) {
    f();
  }
  send();
}
