// Node.js runs a connection's callbacks in the context of the code that opened it. Once another event has used it, they may be anybody's.
import { AsyncResource } from "node:async_hooks";
import type { EventEmitter } from "node:events";
import { Socket } from "node:net";
import { Worker } from "node:worker_threads";
import { background, goOnAs, runAs, runningOwner, type Owner } from "./thread.js";

/** Has the one event that has written to a connection, or else `background`. */
const writers = new WeakMap<object, Owner>();

/** Has the listeners of a socket or a worker thread that events share run as no event's code, with no event's stores. */
export function disownSharedConnections(): void {
  const outside = runAs(background, () => new AsyncResource("sluice.background"));
  const inEmptyContext = <T>(f: () => T): T => outside.runInAsyncScope(() => new AsyncResource("sluice.shared").runInAsyncScope(f));
  for (const [prototype, write] of [
    [Socket.prototype, "write"],
    [Worker.prototype, "postMessage"],
  ] as const) {
    const realWrite = Reflect.get(prototype, write) as () => unknown;
    const inherited = Object.getPrototypeOf(prototype) as EventEmitter;
    Object.assign(prototype, {
      [write](this: object, ...args: unknown[]): unknown {
        const writer = runningOwner();
        writers.set(this, (writers.get(this) ?? writer) === writer ? writer : background);
        return Reflect.apply(realWrite, this, args);
      },
      emit(this: object, name: string, ...args: unknown[]): boolean {
        if (name === "free") {
          writers.delete(this); // An agent of node:http gives the socket the context of its next request.
        }
        const opener = runningOwner();
        const emit = (): boolean => inherited.emit.call(this, name, ...args);
        if ((writers.get(this) ?? opener) === opener && opener !== background) {
          return emit();
        }
        const heard = inEmptyContext(emit);
        goOnAs(opener); // An uncaught error skips this, and so is no event's.
        return heard;
      },
    });
  }
}
