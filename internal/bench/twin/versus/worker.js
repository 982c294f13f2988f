// The notes app's twin, unchanged, in a Durable Object with SQLite.
import { DurableObject } from "cloudflare:workers";
import app from "./src/index.ts";

export class Cell extends DurableObject {
  constructor(state, env) {
    super(state, env);
    const { sql } = state.storage;
    sql.exec(app.migrations[0].replaceAll("CREATE TABLE", "CREATE TABLE IF NOT EXISTS"));
    this.cell = {
      setRoute() {},
      broadcast: (message) => state.getWebSockets().forEach((socket) => socket.send(message)),
      sql: {
        exec: (...query) => sql.exec(...query),
        all: (...query) => sql.exec(...query).toArray(),
        get: (...query) => sql.exec(...query).toArray()[0],
        run: (text, ...args) => sql.exec(text + " RETURNING rowid AS lastInsertRowid", ...args).one(),
      },
    };
  }

  fetch(request) {
    return app.fetch(request, this.cell);
  }
}

export default {
  fetch(request, env) {
    const [, origin, name, rest] = /^(\w+:\/\/[^/]+)\/([^/]+)(.*)/.exec(request.url);
    return env.CELLS.getByName(name).fetch(origin + rest, request);
  },
};
