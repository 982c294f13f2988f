// An app on Hono and Drizzle, as the manual sets them up.
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/durable-sqlite";
import { blob, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { Hono } from "hono";
import migrations from "migrations:../drizzle";
import type { App, Cell } from "sluice";
import { attempts } from "./attempts.js";

const items = sqliteTable("items", {
  id: integer().primaryKey(),
  name: text().notNull().unique(),
  sold: integer({ mode: "boolean" }).notNull().default(false),
  added: integer({ mode: "timestamp" }).notNull(),
  picture: blob({ mode: "buffer" }),
});

const routes = new Hono<{ Bindings: Cell }>();

routes.onError((error) => {
  throw error;
});

routes.get("/items", async (c) => c.json(await drizzle(c.env, { schema: { items } }).query.items.findMany()));
routes.get("/about", (c) => c.json({ currency: "EUR" }));

routes.post("/items", async (c) => {
  const names = await c.req.json<string[]>();
  try {
    drizzle(c.env).transaction((tx) => {
      for (const name of names) {
        tx.insert(items)
          .values({ name, added: new Date(0), picture: Buffer.from([0, 255]) })
          .run();
        c.env.broadcast({ id: name, type: "added", data: "two\nlines" });
      }
    });
  } catch {
    return c.text("one of those exists", 409);
  }
  return c.body(null, 201);
});

routes.post("/items/:name/sale", async (c) => {
  const sold = drizzle(c.env).update(items).set({ sold: true });
  return c.json(await sold.where(eq(items.name, c.req.param("name"))).returning({ id: items.id }));
});

routes.get("/news", (c) => {
  c.env.subscribe(c.env.stream());
  return c.body(null);
});

routes.post("/attempts", async (c) => c.json(await attempts(await c.req.json(), c.env.rehearsing)));

export default { fetch: routes.fetch, migrations } satisfies App;
