// What test/faults/mixed/op defines.
import type { Cell, SqlArgument, SqlValue } from "sluice";
import { chaCha8 } from "../../common/chacha8.js";

export type Op = { Kind: string } & Record<"ID" | "Key" | "Last" | "Tag" | "Size" | "Offset" | "Delay", number>;

export const onPurpose = "this fails on purpose";

export const millis = (nanos: number): number => nanos / 1e6;

export function valueOf({ ID, Size }: Pick<Op, "ID" | "Size">): Buffer {
  const seed = Buffer.alloc(32);
  seed.writeBigInt64LE(BigInt(ID));
  const value = chaCha8(seed, Size);
  return ID % 3 === 0 ? value.fill(0, Size >> 2, (Size * 3) >> 2) : value;
}

/** Returns a message's first line, and the rest. */
export function cut(message: Buffer): [string, Buffer] {
  const end = message.indexOf("\n");
  return end < 0 ? [message.toString(), Buffer.alloc(0)] : [message.toString("utf8", 0, end), message.subarray(end + 1)];
}

/** Returns the first column of a query's rows. */
export function column(cell: Cell, query: string, ...args: SqlArgument[]): SqlValue[] {
  return Array.from(cell.sql.exec(query, ...args).raw(), ([value = null]) => value);
}
