// Stock clients through a deploy and a killed node. It prints a line for each thing that it needs done, and reads one when that is.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { Client, StreamableHTTPClientTransport } from "@modelcontextprotocol/client";
import { chat, startModel, type Call } from "./model.js";

const replies = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function have(done: string): Promise<string> {
  console.log(done);
  return String((await replies.next()).value);
}

const model = await startModel();
const url = await have(`start ${model.url}`);

async function connect(path: string, mode: "legacy" | "auto"): Promise<Client> {
  const client = new Client({ name: "test", version: "1.0.0" }, { versionNegotiation: { mode } });
  await client.connect(new StreamableHTTPClientTransport(new URL(url + path)));
  return client;
}

async function use(client: Client, name: string, input: Record<string, string>): Promise<string> {
  const [first] = (await client.callTool({ name, arguments: input })).content;
  return first?.type === "text" ? first.text : "";
}

/** Returns once the first token has come, while the model has yet to say any other. */
async function beginChat(path: string, prompt: string): Promise<[Call, AsyncGenerator<string, void>]> {
  const [called, tokens] = [model.called(prompt), chat(url + path, prompt)];
  const first = tokens.next();
  const call = await called;
  call.say("first");
  assert.equal((await first).value, "first");
  return [call, tokens];
}

const [legacy, modern] = [await connect("/ada/mcp", "legacy"), await connect("/ada/mcp", "auto")];
let session = await connect("/ada/session", "legacy");
let notes = 0;
for (const client of [legacy, modern, session, session]) {
  assert.equal(await use(client, "add", { text: "before" }), `note ${++notes} on version 1`);
}

const [left, leaving] = await beginChat("/ada/chat", "leave");
await leaving.return();
await left.closed;

const misplaced = model.called("in a transaction");
await assert.rejects(chat(url + "/bob/plain", "in a transaction").next(), /the handler panicked/);
(await misplaced).end();

const [talking, tokens] = await beginChat("/ada/chat", "talk");
const called = model.called("think");
const thought = use(session, "think", { prompt: "think" });
const thinking = await called;
await have("deploy");
for (const client of [legacy, modern]) {
  assert.equal(await use(client, "add", { text: "after" }), `note ${++notes} on version 2`);
}
for (const call of [talking, thinking]) {
  call.say("last");
  call.end();
}
assert.deepEqual([(await tokens.next()).value, (await tokens.next()).done, await thought], ["last", true, "last"]);

// A session stays behind with its process. MCP has a client begin another after a 404.
await assert.rejects(use(session, "add", { text: "lost" }), /no such session/);
await session.close();
session = await connect("/ada/session", "legacy");
assert.equal(await use(session, "add", { text: "after" }), `note ${++notes} on version 2`);
await have("await the old nodes");

const [, cut] = await beginChat("/ada/chat", "cut");
const unanswered = model.called("unanswered");
const lost = assert.rejects(use(modern, "think", { prompt: "unanswered" }), /lost with its node/);
await unanswered;
await have("kill");
await Promise.all([assert.rejects(cut.next()), lost]);
assert.equal(await use(modern, "add", { text: "after the kill" }), `note ${++notes} on version 2`);
assert.deepEqual(model.prompts.toSorted(), ["cut", "in a transaction", "leave", "talk", "think", "unanswered"]);
process.exit(0);
