// What becomes of an error that nothing catches.
import { syncBuiltinESMExports } from "node:module";
import { setTimeout } from "node:timers";
import { send } from "./channel.js";
import { printAs } from "./console.js";
import { describe, Described, withFailure } from "./failure.js";
import { cancelled, lateUses, runs } from "./run.js";
import { background, goOnAs, nobody, ownerOf, runAs, runningOwner, withOwner, type Owner } from "./thread.js";
import { Type, Writer } from "./wire.js";

/** Has what would end the process fail only the event whose code caused it. */
export function containFailures(): void {
  process.on("uncaughtException", (thrown) => {
    blame(runningOwner(), thrown);
  });
  process.on("unhandledRejection", (thrown, promise) => {
    goOnAs(ownerOf(promise)); // The app's own listeners come next.
    blame(runningOwner(), thrown);
  });
  process.exit = (): never => {
    const error = new Error("the app called process.exit, in a process that serves other cells too");
    runs.get(runningOwner().id)?.fail(error);
    throw error;
  };
  syncBuiltinESMExports();
}

export function blame(owner: Owner, thrown: unknown): void {
  const run = runs.get(owner.id);
  const isLateUse = lateUses.has(thrown as object);
  if (run) {
    run.fail(withoutText(owner, thrown), Type.doubt);
  } else if (!cancelled.has(owner.id) && !isLateUse) {
    const failure = owner === background || owner === nobody ? thrown : withoutText(owner, thrown);
    send(withOwner(withFailure(new Writer(Type.fault, owner.id), failure), owner));
  }
  seekStranded();
}

/** One event's timer may run another's callback, so the text may be another cell's. It is logged under none. */
function withoutText({ rehearsing }: Owner, thrown: unknown): Described {
  const { stack, place } = describe(thrown);
  printAs({ ...background, rehearsing }, "error", stack);
  return new Described(`nothing caught an error${place && " at " + place}; the log has its text`, place);
}

const searchMillis = 1000;
let searching = false;

const stranded = new FinalizationRegistry<number>((id) => {
  const run = runs.get(id);
  if (run && !run.isOver) {
    run.fail(new Error("this code can never end, since an error that nothing caught has taken what it waits for; the log has the error"), Type.doubt);
  }
});

/** Fails the runs that the broken callback would have resumed. Nothing can settle their promises any more, so those are garbage. */
function seekStranded(): void {
  for (const run of runs.values()) {
    if (run.ending) {
      stranded.register(run.ending, run.id);
      run.ending = undefined;
    }
  }
  if (!searching) {
    searching = true;
    runAs(nobody, () => setTimeout(collect, searchMillis));
  }
}

function collect(): void {
  searching = false;
  if ([...runs.values()].some((run) => !run.ending)) {
    globalThis.gc?.();
  }
}
