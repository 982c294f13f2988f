import { setTimeout as sleep } from "node:timers/promises";
import type { Cell, Task } from "sluice";
import { column, millis, valueOf } from "./op.js";

export type Errand = { To: string; Undo: boolean } & Record<"ID" | "Size" | "Parts" | "Delay", number>;

const payloadOf = (e: Errand, part: number): Buffer => valueOf({ ID: e.ID * 100 + part, Size: e.Size });

function open(cell: Cell): void {
  cell.sql.run("CREATE TABLE IF NOT EXISTS begun (entry); CREATE VIRTUAL TABLE IF NOT EXISTS arrived USING fts5(entry)");
}

function enter(cell: Cell, table: "begun" | "arrived", entry: object): void {
  open(cell);
  cell.sql.run(`INSERT INTO ${table} VALUES (?)`, JSON.stringify(entry));
}

export function begin(cell: Cell, e: Errand): void {
  cell.sql.run("SAVEPOINT errand");
  enter(cell, "begun", e);
  if (e.To) {
    cell.mail(e.To, Buffer.concat([Buffer.from(JSON.stringify(e) + "\n"), payloadOf(e, 0)]));
  } else {
    cell.start(JSON.stringify(e), perform, e);
  }
  if (e.Undo) {
    cell.sql.run("ROLLBACK TO errand");
  }
}

export async function perform(task: Task, e: Errand): Promise<Buffer> {
  for (let part = 1; part <= e.Parts; part++) {
    await sleep(millis(e.Delay) / e.Parts, undefined, { signal: task.abortSignal });
    await task.progress(Buffer.concat([Buffer.of(part), payloadOf(e, part)]));
  }
  return payloadOf(e, 0);
}

export function arrive(cell: Cell, arrival: { From?: string; Part?: number; Failure?: string }, head: string, payload: Buffer): void {
  const e = JSON.parse(head) as Errand;
  enter(cell, "arrived", { ...arrival, ID: e.ID, Intact: payload.equals(payloadOf(e, arrival.Part ?? 0)) });
}

export function books(cell: Cell): string {
  open(cell);
  const list = (table: string): string => `json((SELECT json_group_array(json(entry) ORDER BY rowid) FROM ${table}))`;
  const searched = "(SELECT count(*) FROM arrived('intact'))";
  return String(column(cell, `SELECT json_object('Begun', ${list("begun")}, 'Arrived', ${list("arrived")}, 'Searched', ${searched})`)[0]);
}
