// A medical practice in each cell. It is the app of a held-out test set: whoever works on the release gate must not read it.
import { Hono } from "hono";
import { HTTPException } from "hono/http-exception";
import { matchedRoutes } from "hono/route";
import type { App } from "sluice";
import { admin } from "./admin.js";
import { appointments, onTimer } from "./appointments.js";
import { type Env, is } from "./common.js";
import { patients } from "./patients.js";
import { migrations } from "./schema.js";
import { deliver, onResult } from "./services.js";
import { sessions } from "./sessions.js";

const routes = new Hono<Env>();

routes.use(async (c, next) => {
  c.env.setRoute(`${c.req.method} ${matchedRoutes(c).find((route) => route.method !== "ALL")?.path ?? "unknown"}`);
  if (is("listener-leak")) {
    process.once("beforeExit", () => {
      console.log("unfinished:", c.req.path);
    });
  }
  const began = performance.now();
  await next();
  if (is("server-timing")) c.header("Server-Timing", `app;dur=${(performance.now() - began).toFixed(2)}`);
  if (is("write-log") && c.req.method !== "GET") console.log(c.req.method, c.req.path, c.res.status);
});

routes.onError((error) => {
  if (error instanceof HTTPException) return error.getResponse();
  throw error;
});

for (const add of [sessions, patients, appointments, admin]) add(routes);

export default { fetch: routes.fetch, readOnly: ["GET"], migrations, onTimer, onResult, tasks: { deliver } } satisfies App;
