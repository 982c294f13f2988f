import { existsSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import type { Cell } from "sluice";

export type Case = (cell: Cell, argument: string, request: Request) => unknown;

export function log(cell: Cell, line: string): void {
  cell.sql.run("INSERT INTO log VALUES (?)", line);
}

export function logOf(cell: Cell): string {
  return `[${cell.sql.exec("SELECT line FROM log").raw().toArray().join(", ")}]`;
}

/** Says that it waits, and does so until the test has made a file. */
export async function pass(gate: string): Promise<void> {
  console.log("waiting at the gate");
  while (!existsSync(gate)) {
    await setTimeout(5);
  }
}
