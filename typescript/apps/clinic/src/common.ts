import { randomBytes } from "node:crypto";
import type { Context, Hono } from "hono";
import { HTTPException } from "hono/http-exception";
import type { Cell, Row } from "sluice";
import type { z } from "zod";
import { release } from "./release.js";

export interface Env {
  Bindings: Cell;
  Variables: { staff: { login: string; role: string }; session: string };
}
export type Routes = Hono<Env>;

export const pageSize = 20;

/** Reports whether this is the named release. */
export const is = (name: string) => release === name;
export const newId = (prefix: string) => `${prefix}_${randomBytes(8).toString("hex")}`;
export const now = () => new Date().toISOString();

export function refuse(status: 400 | 401 | 403 | 404 | 409, error: string): never {
  throw new HTTPException(status, { res: Response.json({ error }, { status }) });
}

export function parse<T>(schema: z.ZodType<T>, value: unknown): T {
  const parsed = schema.safeParse(value);
  return parsed.success ? parsed.data : refuse(400, `invalid: ${parsed.error.issues.map((issue) => issue.path.join(".")).join(", ")}`);
}

export async function body<T>(c: Context<Env>, schema: z.ZodType<T>): Promise<T> {
  return parse(schema, await c.req.json().catch(() => refuse(400, "malformed body")));
}

export function insert(cell: Cell, table: string, row: object): void {
  const columns = Object.keys(row);
  cell.sql.run(`INSERT INTO ${table} (${columns.join()}) VALUES (:${columns.join(", :")})`, row as Row);
}

export function audit(c: Context<Env>, action: string, subject: string): void {
  insert(c.env, "audit", { at: now(), login: c.var.staff.login, action, subject });
}
