import { randomInt } from "node:crypto";
import { appendFileSync } from "node:fs";
import type { Cell, Context } from "sluice";
import release from "./release.json";

const { GENERATION, SECRET = "", FLAW = "", WITNESS } = process.env;

export const generation = Number(GENERATION);
export const flaw = FLAW.replace(/\/.*/s, "") || release.build;

function text(cell: Cell, query: string): string {
  return String(cell.sql.exec(query).raw().toArray()[0]?.[0]);
}

export const stateOf = (cell: Cell): string => text(cell, release.stateQuery);

/** Returns a View as JSON. What comes from the cell stays text, since an imported nonce may not fit in a number. */
export function look(cell: Cell, state = stateOf(cell), more: object = {}, withLog = false): string {
  const seen = { Cell: cell.name, Caller: cell.caller, Rehearsed: cell.rehearsing };
  const own = JSON.stringify({ ...seen, Build: release.build, Generation: generation, Secret: SECRET, Flaw: FLAW, ...more });
  const log = withLog ? `"Log":${text(cell, release.logQuery)},` : "";
  return `${own.slice(0, -1)},${log}${state.slice(1)}\n`;
}

export function note(cell: Cell, id: string, count = 0): void {
  const { N, Applied } = JSON.parse(stateOf(cell)) as { N: number | null; Applied: number[] };
  const entry = { N: (N ?? 0) + 1, ID: id, Nonce: randomInt(2 ** 48 - 1), At: Date.now(), Schema: Applied.length, Count: count };
  const line = JSON.stringify({ ...entry, Rehearsed: cell.rehearsing });
  cell.sql.run("INSERT INTO log VALUES (?, ?, ?)", entry.N, entry.Nonce, line);
  cell.broadcast(line);
}

export function witness(line: string): void {
  if (WITNESS) {
    appendFileSync(WITNESS, line + "\n");
  }
}

export function witnessRehearsal(context: Context, what: string): void {
  if (context.rehearsing) {
    witness("rehearsed " + what);
  }
}
