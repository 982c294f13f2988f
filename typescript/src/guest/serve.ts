// The entry of a guest. `sluice deploy` bundles a call of `serve` with the app, so apps do not import this.
import { syncBuiltinESMExports } from "node:module";
import type { App } from "../index.js";
import { settle } from "./awaits.js";
import { unpoolBuffers } from "./buffers.js";
import { listen, queue, send } from "./channel.js";
import { labelConsole } from "./console.js";
import { handle, kindsOf } from "./events.js";
import { describe } from "./failure.js";
import { shieldImmediates } from "./interrupts.js";
import { admitStandIns } from "./light.js";
import { reportMemory } from "./memory.js";
import { drop } from "./memos.js";
import { cancelled, noteCancelled, Run, runs } from "./run.js";
import { withholdCalls } from "./sealed.js";
import { background, followCallbacks, goOnWith, nobody, onceIdle, receive, runAs, runningEvent } from "./thread.js";
import { connectThroughNode, stepped } from "./tunnel.js";
import { Type, version, Writer, type Reader } from "./wire.js";

/** Loads the app, and serves its events until the node ends the process. */
export function serve(load: () => Promise<{ default?: unknown }>): void {
  let app: App | undefined;
  listen((frames) => {
    take(app, frames);
  });
  unpoolBuffers();
  admitStandIns();
  if (process.env.SLUICE_GUEST_TUNNEL) {
    connectThroughNode();
  }
  followCallbacks();
  shieldImmediates();
  containFailures();
  labelConsole();
  withholdCalls();
  runAs(background, () => {
    load()
      .then(async (module) => {
        app = appIn(module);
        await warmUp();
        const hello = new Writer(Type.hello, nobody).uint(version).texts(kindsOf(app));
        hello.texts(app.migrations ?? []).texts(typeof app.readOnly === "object" ? app.readOnly.map((method) => method.toUpperCase()) : []);
        reportMemory();
        onceIdle(() => {
          queue(hello);
        });
      })
      .catch((thrown: unknown) => {
        blame(background, thrown);
      });
  });
}

function appIn(module: { default?: unknown }): App {
  const app = module.default as Partial<App> | undefined;
  if (typeof app?.fetch !== "function") {
    throw new TypeError("the entry file must export the app as its default, such as: export default { fetch(request, cell) { … } }");
  }
  if (app.migrations !== undefined && !(Array.isArray(app.migrations) && app.migrations.every((script) => typeof script === "string"))) {
    throw new TypeError("the app's migrations must be an array of SQL scripts");
  }
  if (app.readOnly !== undefined && typeof app.readOnly !== "function" && !Array.isArray(app.readOnly)) {
    throw new TypeError("the app's readOnly must be an array of methods, or a function");
  }
  return app as App;
}

/** Node.js loads the streams of Request and Response at their first use, which would stall the first handler. */
async function warmUp(): Promise<void> {
  await new Response(await new Request("http://localhost/", { method: "POST", body: "warm" }).text()).arrayBuffer();
}

/** Takes in cancellations first, so that an event which has gone to another guest does not begin here too. */
function take(app: App | undefined, frames: Reader[]): void {
  for (const frame of frames) {
    if (frame.type === Type.cancel) {
      noteCancelled(frame.event);
      runs.get(frame.event)?.cancel();
    }
  }
  for (const frame of frames) {
    if (frame.type === Type.settle) {
      settle(frame);
    } else if (frame.type === Type.drop) {
      drop(frame);
    } else if (frame.type === Type.stepped) {
      stepped(frame);
    } else if (frame.type === Type.event && app) {
      receive(frame.event);
      if (!cancelled.has(frame.event)) {
        const run = new Run(frame.event);
        run.enter(() => void handle(app, run, frame));
      }
    }
  }
}

/** Has what would end the process fail only the event whose code caused it. */
function containFailures(): void {
  process.on("uncaughtException", (thrown) => {
    blame(runningEvent(), thrown);
  });
  process.on("unhandledRejection", (thrown, promise) => {
    goOnWith(promise); // The app's own listeners come next.
    blame(runningEvent(), thrown);
  });
  process.exit = (): never => {
    const error = new Error("the app called process.exit, in a process that serves other cells too");
    runs.get(runningEvent())?.fail(error);
    throw error;
  };
  syncBuiltinESMExports();
}

function blame(event: number, thrown: unknown): void {
  const run = runs.get(event);
  if (run) {
    run.fail(thrown);
  } else if (!cancelled.has(event)) {
    send(describe(new Writer(Type.fault, event), thrown));
  }
}
