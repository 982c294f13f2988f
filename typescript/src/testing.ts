/** Runs an app for its tests, on a real node and a small cluster of its own. It needs the `sluice` command, on the PATH or in $SLUICE. */
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { resolve as absolute } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { promisify } from "node:util";
import type { Entry } from "./feed.js";

/** An app that runs, with no cells yet. */
export interface TestFleet {
  /** The fleet's name, for commands. */
  readonly name: string;
  /** What comes before "/CELL/PATH", for any client of HTTP or WebSockets. */
  readonly url: string;
  /** What the feed has sent so far, whatever the fleet file's feed.url. An entry comes a moment after its request's answer, and may come twice. */
  readonly entries: readonly Entry[];
  /** Sends a request to a path such as "/alice/notes". */
  fetch(path: string, init?: RequestInit): Promise<Response>;
  /** Runs a command on the fleet's cluster, such as `run("cell", "query", fleet.name, "alice", "SELECT 1")`, and returns what it has printed. */
  run(...args: string[]): Promise<string>;
  /**
   * Moves the clock of timers, runs and `Date` forward, stopping at each time when something is due.
   * It resolves once timers, mail, tasks with results and runs have all done what they can, so `advance(0)` only waits for that.
   */
  advance(ms: number): Promise<void>;
  /** Kills the node, and resolves once a new one has recovered its cells. */
  crash(): Promise<void>;
  /** Releases the app in a folder, by default the first one again, and resolves once it has every cell. If it is refused, the release before goes on serving. */
  deploy(dir?: string): Promise<void>;
  /** Ends the cluster, and deletes its data. */
  stop(): Promise<void>;
}

type Order = { do: "advance"; ms: number } | { do: "crash" } | { do: "deploy"; dir: string };

interface Announcement {
  fleet: string;
  url: string;
  context: string;
}

/** Starts a consumer that keeps every entry. It does not keep the process alive. */
async function startConsumer(): Promise<{ url: string; entries: Entry[]; close(): void }> {
  const entries: Entry[] = [];
  const server = createServer((request, response) => {
    text(request).then(
      (body) => {
        for (const line of body.trimEnd().split("\n")) {
          entries.push(JSON.parse(line) as Entry);
        }
        response.end();
      },
      () => response.destroy(),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  server.unref();
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/`, entries, close: () => server.close() };
}

/** Deploys the app in a folder, with the settings and limits of its fleet.yaml. What the app prints goes to standard error. */
export async function startFleet(dir = "."): Promise<TestFleet> {
  const sluice = process.env.SLUICE ?? "sluice";
  const first = absolute(dir);
  const consumer = await startConsumer();
  const child = spawn(sluice, ["dev", "--test", "--feed", consumer.url, "--json", "--", dir], { stdio: ["pipe", "pipe", "inherit"] });
  const ended = new Promise<string>((resolve) => {
    child.on("error", (error) => {
      resolve(`${error.message}: put the sluice command on the PATH, or name it in $SLUICE`);
    });
    child.on("exit", () => {
      resolve("standard error says why");
    });
  });
  child.stdin.on("error", () => undefined); // The end of its output says the same.
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  /** Reads the next object, which may have several lines. */
  const hear = async <T>(otherwise: string): Promise<T> => {
    let said = "";
    while (!said.endsWith("}")) {
      const line = await lines.next();
      if (line.done === true) {
        throw new Error(`${otherwise}: ${await ended}`);
      }
      said += line.value;
    }
    return JSON.parse(said) as T;
  };
  let last: Promise<unknown> = Promise.resolve();
  /** Has the command carry out an order, after those before it. */
  const order = async (what: Order): Promise<void> => {
    const answer = last.then(() => {
      child.stdin.write(JSON.stringify(what) + "\n");
      return hear<{ error?: string }>("the fleet has stopped");
    });
    last = answer.catch(() => undefined);
    const { error } = await answer;
    if (error !== undefined) {
      throw new Error(error);
    }
  };
  const { fleet, url, context } = await hear<Announcement>("the app did not start");
  return {
    name: fleet,
    url,
    entries: consumer.entries,
    fetch: (path, init) => fetch(url + path, init),
    run: async (...args) => (await promisify(execFile)(sluice, ["--context", context, ...args])).stdout,
    async advance(ms) {
      if (!Number.isSafeInteger(ms)) {
        throw new RangeError("advance takes a whole number of milliseconds");
      }
      await order({ do: "advance", ms });
    },
    crash: () => order({ do: "crash" }),
    deploy: (next) => order({ do: "deploy", dir: next === undefined ? first : absolute(next) }),
    async stop() {
      child.stdin.end();
      await ended;
      consumer.close();
    },
  };
}
