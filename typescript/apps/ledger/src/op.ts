import { createHash } from "node:crypto";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { SluiceError, type Cell, type Task } from "sluice";
import { chaCha8 } from "../../common/chacha8.js";
import { flaw, look, note, stateOf, witness } from "./log.js";

export type Op = Record<"ID" | "Kind" | "Ending" | "Target", string> &
  Record<"Status" | "A" | "B" | "Size", number> & { Data: string | null; ShowLog: boolean; ShowDigest: boolean };

export const statusFailed = 555;

interface Errand {
  op: Op;
  rehearsed: boolean;
}

export const tasks = {
  report: async (task: Task, { op, rehearsed }: Errand) => {
    if (rehearsed) {
      witness("task");
    }
    for (const part of ["first:", "second:", "third:"]) {
      await sleep(op.A);
      await task.progress(part);
    }
    return "result:";
  },
  run: async (task: Task, { op, rehearsed }: Errand) => {
    if (rehearsed) {
      witness("task");
    }
    try {
      await task.transact((cell) => {
        note(cell, "ran:" + op.ID);
      });
    } catch {
      // A task need not finish.
    }
  },
};

const sha256 = (bytes: Uint8Array): Buffer => createHash("sha256").update(bytes).digest();

function blobOf(op: Op): Buffer {
  const data = Buffer.from(op.Data ?? "", "base64");
  return op.Size === 0 ? data : chaCha8(sha256(data), op.Size);
}

function apply(cell: Cell, op: Op): void {
  const { sql } = cell;
  switch (op.Kind) {
    case "set":
      sql.run("UPDATE register SET value = ?", op.B);
      break;
    case "swap":
      sql.run("UPDATE register SET value = ? WHERE value = ?", op.B, op.A);
      break;
    case "transfer":
      sql.run("UPDATE accounts SET balance = balance - 1 WHERE id = ?", op.A);
      sql.run("UPDATE accounts SET balance = balance + 1 WHERE id = ?", op.B);
      break;
    case "put":
      sql.run("REPLACE INTO blobs VALUES (?, ?)", op.A, blobOf(op));
      break;
    case "delete":
      sql.run("DELETE FROM blobs WHERE id = ?", op.A);
      break;
    case "arm":
      cell.setTimer(op.ID, Date.now() + op.A, "fired:" + op.ID);
      break;
    case "disarm":
      cell.cancelTimer(op.Target);
      break;
    case "start":
      cell.start(op.ID, tasks.report, { op, rehearsed: cell.rehearsing });
      break;
    case "task":
      cell.go(tasks.run, { op, rehearsed: cell.rehearsing });
      break;
    case "mail":
      cell.mail(op.Target, op.ID);
      break;
    case "hangup":
      try {
        cell.closeSocket(op.Target);
      } catch (error) {
        if (!(error instanceof SluiceError && error.code === "no-socket")) {
          throw error;
        }
      }
  }
}

function blobsOf(cell: Cell): Map<number, Buffer> {
  return new Map(cell.sql.all<{ id: number; data: Buffer }>("SELECT id, coalesce(data, x'') AS data FROM blobs").map(({ id, data }) => [id, data]));
}

function viewFor(cell: Cell, op: Op, state: string): string {
  const blobs =
    op.Kind === "scan" || op.Kind === "dump" ? Array.from(blobsOf(cell), ([id, data]) => [id, data.toString("base64")] as const) : undefined;
  const digest = op.ShowDigest ? sha256(blobsOf(cell).get(0) ?? Buffer.alloc(0)) : undefined;
  return look(cell, state, { Blobs: blobs && Object.fromEntries(blobs), Digest: digest?.toString("base64") }, op.Kind === "dump" || op.ShowLog);
}

export async function serveOp(cell: Cell, op: Op): Promise<Response> {
  const headers = { "Set-Cookie": `session=crumb-${op.ID}` };
  const before = stateOf(cell);
  if (!["read", "scan", "dump"].includes(op.Kind)) {
    note(cell, op.ID);
    apply(cell, op);
    if (flaw === "writes") {
      op.Ending = "fail";
    } else if (flaw === "data") {
      cell.sql.run("CREATE TABLE IF NOT EXISTS debris(x)");
    }
  }
  const view = viewFor(cell, op, op.Ending === "fail" ? before : stateOf(cell));
  switch (op.Ending) {
    case "fail":
      return new Response(view, { status: statusFailed, headers });
    case "panic":
      throw new Error(`as asked, and with ${process.env.SECRET ?? ""}`);
    case "dawdle":
      await sleep(150);
      break;
    case "hang":
      await once(cell.abortSignal, "abort");
  }
  return new Response(view, { status: op.Status || 200, headers });
}
