// What `fetch` does where releases are compared. The seal does not rest on this: the host refuses every connection.
import { existsSync } from "node:fs";
import { send } from "./channel.js";
import { runs } from "./run.js";
import { runningOwner } from "./thread.js";
import { Type, Writer } from "./wire.js";

/** These keep a frame within what any node takes. */
const longestText = 2 << 10;
const longestBody = 48 << 10;

/**
 * Once a sealed guest has lost its network, has each call fail without an attempt, and shows an event's own to the node.
 * The host cannot tell whose code made an attempt, so those of a queue in the background would count against every event.
 */
export function withholdCalls(): void {
  const mark = process.env.SLUICE_SEAL_MARK;
  if (mark === undefined) {
    return;
  }
  const real = globalThis.fetch;
  globalThis.fetch = async (input, init) => {
    if (!existsSync(mark)) {
      return real(input, init);
    }
    const event = runningOwner().id;
    const request = new Request(input, init);
    if (!request.url.startsWith("http")) {
      return real(request);
    }
    const body = Buffer.from(await request.arrayBuffer());
    if (runs.has(event)) {
      const frame = new Writer(Type.withheld, event);
      for (const text of [request.method, request.url, request.headers.get("content-type") ?? ""]) {
        frame.text(text.slice(0, longestText));
      }
      send(frame.bytes(body.length <= longestBody ? body : ""));
    }
    await new Promise((resolve) => setTimeout(resolve)); // Code that retries at once must not keep the thread.
    throw new TypeError("fetch failed", { cause: new Error("a sealed process has no network") });
  };
}
