// Each cell is one shared document.
//
//   GET  /CELL/               the page, or a WebSocket for y-websocket
//   POST /CELL/questions      asks the agent, and answers with an id
//   GET  /CELL/answer?id=ID   server-sent events with the answer
import script from "browser:../page/main.ts";
import type { App, Cell } from "sluice";
import page from "../page/index.html";
import { answer, ask, followAnswer } from "./agent.js";
import { join, onMessage, onSignal } from "./sync.js";

const file = (text: string, type: string) => new Response(text, { headers: { "Content-Type": `${type}; charset=utf-8` } });

const routes = new Map<string, (request: Request, cell: Cell, url: URL) => Response | Promise<Response>>();

routes.set("GET /", (request, cell) => {
  if (request.headers.get("Upgrade")?.toLowerCase() !== "websocket") {
    return file(page.replace("CELL", encodeURIComponent(cell.name)), "text/html");
  }
  join(cell);
  return new Response();
});
routes.set("GET /page.js", () => file(script, "text/javascript"));
routes.set("POST /questions", async (request, cell) => ask(cell, await request.text()));
routes.set("GET /answer", ({ headers }, cell, url) => followAnswer(cell, url.searchParams.get("id") ?? "", headers.get("Last-Event-ID")));

export default {
  migrations: [
    `CREATE TABLE updates (seq INTEGER PRIMARY KEY, data BLOB NOT NULL);
     CREATE TABLE questions (id INTEGER PRIMARY KEY, text TEXT NOT NULL)`,
  ],
  fetch(request, cell) {
    const url = new URL(request.url);
    const route = routes.get(`${request.method} ${url.pathname}`);
    cell.setRoute(route ? url.pathname : "unknown");
    return route ? route(request, cell, url) : new Response("not found", { status: 404 });
  },
  runs: { answer },
  onSignal,
  onMessage,
} satisfies App;
