// The twin of examples/notes, on Hono. It has the same routes and the same schema, so a fleet can go from either to the other.
import { Hono } from "hono";
import { HTTPException } from "hono/http-exception";
import { routePath } from "hono/route";
import { SluiceError, type Cell } from "sluice";
import { asReleased } from "./fault.js";
import { catchUp, forget, insert, notesAfter } from "./notes.js";
import release from "./release.json";

const maxNoteBytes = 1 << 20;
const maxPageBytes = 56 << 20;
const maxSignalBytes = 16 << 10;

function parameter(name: string, text: string | undefined, fallback: number, most = Number.MAX_SAFE_INTEGER): number {
  if (text !== undefined && (!/^\d+$/.test(text) || Number(text) > most)) {
    throw new HTTPException(400, { message: `${name} must be a number from 0 to ${most}` });
  }
  return Number(text ?? fallback);
}

const routes = new Hono<{ Bindings: Cell }>();

routes.use(async (c, next) => {
  c.header("Notes-Version", release.version);
  c.env.setRoute(routePath(c, -1));
  await next();
});

routes.post("/notes", async (c) => {
  const text = await c.req.text();
  if (Buffer.byteLength(text) > maxNoteBytes) {
    return c.text("a note is up to 1 MiB", 413);
  }
  return c.json({ seq: insert(c.env, text) }, 201);
});

routes.get("/notes", (c) => {
  const { after, limit } = c.req.query();
  return c.json(notesAfter(c.env, parameter("after", after, 0), parameter("limit", limit, 100, 1000), maxPageBytes));
});

routes.get("/live", (c) => {
  const after = parameter("after", c.req.query("after"), 0);
  try {
    catchUp(c.env, c.env.accept(), after);
  } catch (error) {
    if (error instanceof SluiceError && error.code === "not-websocket") {
      return c.text(error.message, 426, { Upgrade: "websocket" });
    }
    throw error;
  }
  return c.body(null);
});

export default asReleased({
  migrations: [
    `CREATE TABLE notes (seq INTEGER PRIMARY KEY, text TEXT NOT NULL);
     CREATE TABLE early (seq INTEGER, socket TEXT, PRIMARY KEY (seq, socket)) WITHOUT ROWID`,
  ],
  fetch: routes.fetch,
  onMessage(_socket, message, cell) {
    insert(cell, message.toString());
  },
  onSignal(_socket, message, signals) {
    if (typeof message !== "string" && message.length <= maxSignalBytes) {
      signals.signal(message);
    }
    return typeof message !== "string";
  },
  onDrain(socket, cell) {
    catchUp(cell, socket, Number(cell.socketState(socket).toString()));
  },
  onClose(socket, cell) {
    forget(cell, socket);
  },
});
