/** Runs an app for its tests, on a real node and a small cluster of its own. It needs the `sluice` command, on the PATH or in $SLUICE. */
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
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
  /** Ends the cluster, and deletes its data. */
  stop(): Promise<void>;
}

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
  let said = "";
  for await (const piece of child.stdout.setEncoding("utf8")) {
    said += String(piece);
    if (said.endsWith("}\n")) {
      break;
    }
  }
  if (said === "") {
    throw new Error(`the app did not start: ${await ended}`);
  }
  const { fleet, url, context } = JSON.parse(said) as Announcement;
  return {
    name: fleet,
    url,
    entries: consumer.entries,
    fetch: (path, init) => fetch(url + path, init),
    run: async (...args) => (await promisify(execFile)(sluice, ["--context", context, ...args])).stdout,
    async stop() {
      child.stdin.end();
      await ended;
      consumer.close();
    },
  };
}
