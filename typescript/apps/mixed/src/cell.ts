import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import type { Cell, SqlArgument, Task } from "sluice";
import { column, millis, valueOf, type Op } from "./op.js";

export const onSnapshots = Boolean(process.env.SNAPSHOTS);
export const isStream = "stream";
const taskGuardMillis = 2000;
const mostAnnounced = 1 << 20;

/** Each answer carries the journal's length, so a wrong memo is a wrong answer. */
export function journal(cell: Cell): { length: number } {
  const load = () => ({ length: Number(column(cell, "SELECT coalesce(max(at), 0) FROM journal")[0]) });
  return onSnapshots ? cell.memo("length", load) : load();
}

/** Node.js 20 has this sum only as the trailer of a gzip file. */
function crc32(bytes: Buffer): number {
  const packed = gzipSync(bytes, { level: 0 });
  return packed.readUInt32LE(packed.length - 8);
}

/** Adds an entry to the journal, and announces it. */
export function record(cell: Cell, o: Op, later: boolean): void {
  journal(cell).length++;
  const at = cell.sql.run("INSERT INTO journal (id, later) VALUES (?, ?)", o.ID, later).lastInsertRowid;
  const message = Buffer.concat([
    Buffer.from(`${at} ${o.ID} ${String(later)}\n`),
    ...(o.Kind === "put" ? [valueOf(o).subarray(0, mostAnnounced)] : []),
  ]);
  for (const socket of cell.sockets()) {
    if (cell.socketState(socket).toString() === isStream) {
      cell.send(socket, `${message.length} ${crc32(message)}`);
    }
  }
  cell.broadcast(message);
}

function put(cell: Cell, o: Op, value = valueOf(o)): void {
  cell.sql.run("INSERT INTO items (key, tag, value) VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET tag = ?2, value = ?3", o.Key, o.Tag, value);
}

const timerOf = (o: Op): string => (o.Kind === "task" ? `task ${o.ID}` : `key ${o.Key}`);

function wait(cell: Cell, o: Op, extraMillis = 0): void {
  cell.sql.run("REPLACE INTO waiting VALUES (?)", timerOf(o));
  cell.setTimer(timerOf(o), Date.now() + 1 + millis(o.Delay) + extraMillis, JSON.stringify(o)); // Date.now rounds down.
}

const stopWaiting = (cell: Cell, o: Op): number => cell.sql.run("DELETE FROM waiting WHERE name = ?", timerOf(o)).changes;

export async function storeLater(task: Task, o: Op): Promise<void> {
  try {
    await sleep(millis(o.Delay) + 1, undefined, { signal: task.abortSignal });
    await task.transact((cell) => {
      if (stopWaiting(cell, o) > 0) {
        cell.cancelTimer(timerOf(o));
        put(cell, o);
        record(cell, o, true);
      }
    });
  } catch {
    // The timer starts the task again.
  }
}

function startTask(cell: Cell, o: Op): void {
  cell.go(storeLater, o);
  wait(cell, o, taskGuardMillis);
}

export function fire(cell: Cell, o: Op): void {
  if (o.Kind === "task") {
    startTask(cell, o);
    return;
  }
  stopWaiting(cell, o);
  put(cell, o);
  record(cell, o, true);
}

/** Returns the number of rows, for the operations that answer with one. */
export function write(cell: Cell, o: Op, sent: Buffer): number | undefined {
  const { sql } = cell;
  switch (o.Kind) {
    case "splice": {
      const spliced = "CAST(concat(substr(value, 1, ?1), ?2, substr(value, ?1 + ?3 + 1)) AS BLOB)";
      return sql.run(`UPDATE items SET value = ${spliced} WHERE key = ?4`, o.Offset, valueOf(o), o.Size, o.Key).changes;
    }
    case "retag":
      return sql.run("UPDATE items SET tag = ? WHERE key BETWEEN ? AND ?", o.Tag, o.Key, o.Last).changes;
    case "delete":
      return sql.run("DELETE FROM items WHERE key BETWEEN ? AND ?", o.Key, o.Last).changes;
    case "cancel":
      cell.cancelTimer(timerOf(o));
      return stopWaiting(cell, o);
    case "put":
      put(cell, o, sent);
      break;
    case "undo":
      sql.run("SAVEPOINT before; DELETE FROM items");
      put(cell, o);
      wait(cell, o);
      sql.run("ROLLBACK TO before; RELEASE before");
      break;
    case "fail":
      put(cell, o);
      wait(cell, o);
      break;
    case "timer":
      wait(cell, o);
      break;
    case "task":
      startTask(cell, o);
      break;
    default:
      throw new Error(`${o.Kind} is no write`);
  }
  return undefined;
}

const reads: Record<string, (o: Op) => [string, ...SqlArgument[]]> = {
  get: (o) => ["SELECT value FROM items WHERE key = ?", o.Key],
  scan: (o) => ["SELECT key || ':' || length(value) || ';' FROM items INDEXED BY items_by_tag WHERE tag = ? ORDER BY key", o.Tag],
  all: () => ["SELECT CAST(key || ':' || tag || ':' || length(value) || ':' || value AS BLOB) FROM items ORDER BY key"],
  waiting: () => ["SELECT count(*) FROM waiting"],
  integrity: () => ["PRAGMA integrity_check"],
};

/** On a snapshot, it leaves time for commits between its looks at the journal and at the items. */
export async function read(cell: Cell, o: Op): Promise<Buffer> {
  const query = reads[o.Kind]?.(o);
  if (!query) {
    throw new Error(`${o.Kind} is no read`);
  }
  if (onSnapshots) {
    journal(cell);
    await sleep(randomInt(100));
  }
  return Buffer.concat(column(cell, ...query).map((value) => (value instanceof Uint8Array ? value : Buffer.from(String(value)))));
}
