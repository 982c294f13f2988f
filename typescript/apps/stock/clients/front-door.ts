// Stock clients on their own URLs, through a deploy. It prints a line when that is due, and reads one when it is done.
import assert from "node:assert/strict";
import { once } from "node:events";
import { Client, StreamableHTTPClientTransport } from "@modelcontextprotocol/client";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";

const url = process.argv[2] ?? "";

function join(room: string): Y.Text {
  const doc = new Y.Doc();
  new WebsocketProvider(`${url.replace("http", "ws")}/rooms`, room, doc, { disableBc: true }).on("connection-close", () => {
    console.error("a socket was closed");
    process.exit(1);
  });
  return doc.getText();
}

async function awaitText(text: Y.Text, wanted: string): Promise<void> {
  while (text.toJSON() !== wanted) {
    await new Promise((changed) => {
      text.observe(changed);
    });
  }
}

const mcp = new Client({ name: "test", version: "1.0.0" });
await mcp.connect(new StreamableHTTPClientTransport(new URL(`${url}/mcp`)));

async function addNote(): Promise<string> {
  const [first] = (await mcp.callTool({ name: "add", arguments: { text: "note" } })).content;
  return first?.type === "text" ? first.text : "";
}

const [ada, bob, elsewhere] = [join("plans"), join("plans"), join("other")];
assert.equal(await addNote(), "note 1 on version 1");
console.log("deploy");
const deployed = once(process.stdin, "data").then(() => true);
let typed = "";
do {
  ada.insert(typed.length, "a");
  await awaitText(bob, (typed += "a"));
} while (!(await Promise.race([deployed, new Promise((waited) => setTimeout(waited, 20))])));
assert.equal(await addNote(), "note 2 on version 2");
bob.insert(0, "b");
await Promise.all([awaitText(ada, `b${typed}`), awaitText(join("plans"), `b${typed}`)]);
assert.equal(elsewhere.toJSON(), "");
process.exit(0);
