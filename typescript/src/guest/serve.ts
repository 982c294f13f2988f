// The entry of a guest. `sluice deploy` bundles a call of `serve` with the app, so apps do not import this.
import type { App } from "../index.js";
import { settle } from "./awaits.js";
import { unpoolBuffers } from "./buffers.js";
import { listen, queue } from "./channel.js";
import { labelConsole } from "./console.js";
import { disownSharedConnections } from "./connections.js";
import { handle, kindsOf } from "./events.js";
import { describeDecodedBodies } from "./fetched.js";
import { shieldImmediates } from "./interrupts.js";
import { allowLag, setLag } from "./lag.js";
import { admitStandIns } from "./light.js";
import { reportMemory } from "./memory.js";
import { drop } from "./memos.js";
import { cancelled, noteCancelled, runs } from "./run.js";
import { withholdCalls } from "./sealed.js";
import { background, followCallbacks, nobody, onceIdle, receive, runAs } from "./thread.js";
import { connectThroughNode, stepped } from "./tunnel.js";
import { blame, containFailures } from "./uncaught.js";
import { Type, version, Writer, type Reader } from "./wire.js";

/** Loads the app, and serves its events until the node ends the process. */
export function serve(load: () => Promise<{ default?: unknown }>): void {
  let app: App | undefined;
  listen((frames) => {
    take(app, frames);
  });
  unpoolBuffers();
  admitStandIns();
  describeDecodedBodies();
  if (process.env.SLUICE_GUEST_TUNNEL) {
    connectThroughNode();
  }
  followCallbacks();
  disownSharedConnections();
  shieldImmediates();
  containFailures();
  labelConsole();
  withholdCalls();
  allowLag();
  runAs(background, () => {
    load()
      .then(async (module) => {
        app = appIn(module);
        await warmUp();
        const hello = new Writer(Type.hello, nobody.id).uint(version).texts(kindsOf(app));
        hello.texts(app.migrations ?? []).texts(typeof app.readOnly === "object" ? app.readOnly.map((method) => method.toUpperCase()) : []);
        if (app.runs) {
          hello.texts(Object.keys(app.runs));
        }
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
  if (typeof app.detached !== typeof app.serve || !["function", "undefined"].includes(typeof app.serve)) {
    throw new TypeError("the app must have both of the functions detached and serve, or neither");
  }
  if (app.runs !== undefined && !(Object(app.runs) === app.runs && Object.values(app.runs).every((f) => typeof f === "function"))) {
    throw new TypeError("the app's runs must be an object of functions");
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
    } else if (frame.type === Type.lag) {
      setLag(frame);
    } else if (frame.type === Type.event && app) {
      receive(frame.event);
      if (!cancelled.has(frame.event)) {
        handle(app, frame);
      }
    }
  }
}
