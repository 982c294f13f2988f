import crypto from "node:crypto";
import { promisify } from "node:util";
import type { Cell } from "sluice";
import { z } from "zod";
import { body, insert, is, newId, now, refuse, type Routes } from "./common.js";

const sessionSeconds = 12 * 60 * 60;
const deriveKey = () => crypto.scryptSync(process.env.CLINIC_SECRET ?? "", "sessions", 32);
const key = deriveKey();

/** Only this is stored of a session's token. */
function digest(token: string): string {
  const hmac = crypto.createHmac("sha256", is("key-per-request") ? deriveKey() : key);
  return hmac.update(token).digest("hex");
}

const hash = async (password: string, salt: string) => (await promisify(crypto.pbkdf2)(password, salt, 1000, 32, "sha256")).toString("hex");

const credentials = z.object({ login: z.string().min(1), password: z.string().min(8) });
export const member = credentials.extend({ role: z.enum(["manager", "clinician", "reception"]) });

export async function hire(cell: Cell, { login, password, role }: z.infer<typeof member>): Promise<void> {
  if (cell.sql.get("SELECT 1 FROM staff WHERE login = ?", login)) refuse(409, "that login is taken");
  const salt = newId("slt");
  insert(cell, "staff", { login, role, salt, hash: await hash(password, salt) });
}

/** Adds the routes that need no session, and has all later ones need one. */
export function sessions(routes: Routes): void {
  routes.post("/setup", async (c) => {
    if (c.env.sql.get("SELECT 1 FROM staff")) refuse(409, "this practice is set up");
    for (const one of await body(c, z.array(member))) await hire(c.env, one);
    return c.body(null, 204);
  });

  routes.post("/sessions", async (c) => {
    const { login, password } = await body(c, credentials);
    const staff = c.env.sql.get<{ role: string; salt: string; hash: string }>("SELECT role, salt, hash FROM staff WHERE login = ? AND active", login);
    const matches = staff && hash(password, staff.salt).then((given) => given === staff.hash);
    if (!staff || !(is("password-unawaited") ? matches : await matches)) refuse(401, "wrong login or password");
    const token = newId("ses");
    const created = now();
    const expires = new Date(Date.parse(created) + sessionSeconds * (is("short-sessions") ? 1 : 1000)).toISOString();
    c.env.sql.run("DELETE FROM sessions WHERE expires < ?", created);
    insert(c.env, "sessions", { digest: digest(token), login, created, expires });
    return c.json({ token, expires, staff: is("hash-shown") ? { login, ...staff } : { login, role: staff.role } }, 201);
  });

  routes.use(async (c, next) => {
    const session = digest(c.req.header("authorization")?.replace("Bearer ", "") ?? "");
    const query = "SELECT login, role FROM sessions JOIN staff USING (login) WHERE digest = ? AND expires > ?";
    c.set("staff", c.env.sql.get<{ login: string; role: string }>(query, session, now()) ?? refuse(401, "sign in first"));
    c.set("session", session);
    await next();
  });

  routes.delete("/sessions/current", (c) => {
    c.env.sql.run("DELETE FROM sessions WHERE digest = ?", c.var.session);
    return c.body(null, 204);
  });
}
