import { defaultKeymap } from "@codemirror/commands";
import { EditorView, keymap } from "@codemirror/view";
import { follow, send } from "sluice/client";
import { yCollab, yUndoManagerKeymap } from "y-codemirror.next";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";

const element = (id: string) => document.getElementById(id)!;

const doc = new Y.Doc();
const cell = location.pathname.split("/")[1] ?? "";
const provider = new WebsocketProvider(location.origin.replace("http", "ws"), cell, doc, {
  shouldReconnect: ({ code }) => code !== 1009 && code !== 4413, // An edit that is too large would only be sent again.
});
const { awareness } = provider;

provider.on("sync", (synced) => (element("status").textContent = synced ? "Connected" : "Offline: keep this page open to save your edits"));
provider.on("closed", ({ reason }) => (element("status").textContent = `Not saved: ${reason}`));
awareness.on("change", () => {
  element("people").textContent = Array.from(awareness.getStates().values(), (state) => state.user?.name).join(", ");
});
const name = new URLSearchParams(location.search).get("user") ?? `guest ${doc.clientID % 100}`;
awareness.setLocalStateField("user", { name, color: ["#b3261e", "#1b6e3c", "#1a56b0", "#7b3fb0"][doc.clientID % 4] });

const view = new EditorView({
  parent: element("editor"),
  extensions: [
    keymap.of([...yUndoManagerKeymap, ...defaultKeymap]),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": "Document" }),
    yCollab(doc.getText("text"), awareness),
  ],
});

/** The question is asked once and the answer comes whole, even if the connection breaks meanwhile. */
async function ask(question: string, output: HTMLElement): Promise<void> {
  const asked = await send("questions", { method: "POST", body: question });
  if (!asked.ok) {
    throw new Error(await asked.text());
  }
  const { id } = (await asked.json()) as { id: number };
  for await (const { type, data } of follow(`answer?id=${id}`)) {
    if (type === "failed" || type === "cancelled") {
      throw new Error(data);
    }
    output.textContent = type === "restart" ? "" : output.textContent + data;
  }
}

document.querySelector("form")!.onsubmit = (event) => {
  event.preventDefault();
  const [button, output] = [document.querySelector("button")!, element("answer")];
  [button.disabled, output.textContent] = [true, ""];
  ask(document.querySelector("input")!.value, output)
    .catch((error: unknown) => (output.textContent = String(error)))
    .finally(() => (button.disabled = false));
};

Object.assign(window, { view, provider }); // These are for the browser's console.
