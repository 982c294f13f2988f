// The server's side of y-websocket's protocol.
import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";
import type { Cell, Signals } from "sluice";
import * as sync from "y-protocols/sync";
import { documentOf, saveUpdate, TooLargeError } from "./document.js";

const Kind = { sync: 0, awareness: 1, queryAwareness: 3 };
const maxSignalBytes = 16 << 10;

function syncMessage(write: (encoder: encoding.Encoder) => void): Uint8Array {
  return encoding.encode((encoder) => {
    encoding.writeVarUint(encoder, Kind.sync);
    write(encoder);
  });
}

/** Asks a new client for the edits that it has made offline, and the others for their cursors. */
export function join(cell: Cell): void {
  const socket = cell.accept();
  const whatIsNew = syncMessage((encoder) => sync.writeSyncStep1(encoder, documentOf(cell)));
  cell.broadcast(Uint8Array.of(Kind.queryAwareness));
  cell.send(socket, whatIsNew);
  cell.subscribe(socket);
}

/** Passes on cursors and names, which need not be saved. */
export function onSignal(_socket: string, message: string | Buffer, signals: Signals): boolean {
  const isAwareness = message[0] === Kind.awareness;
  if (isAwareness && message.length <= maxSignalBytes) {
    signals.signal(message);
  }
  return isAwareness;
}

export function onMessage(socket: string, message: string | Buffer, cell: Cell): void {
  if (typeof message === "string" || message[0] !== Kind.sync) {
    return;
  }
  const decoder = decoding.createDecoder(message);
  decoding.readVarUint(decoder);
  const step = decoding.readVarUint(decoder);
  const payload = decoding.readVarUint8Array(decoder);
  if (step === sync.messageYjsSyncStep1) {
    const missing = syncMessage((encoder) => sync.writeSyncStep2(encoder, documentOf(cell), payload));
    cell.send(socket, missing);
    return;
  }
  try {
    cell.transactionSync(() => saveUpdate(cell, payload));
    cell.broadcast(syncMessage((encoder) => sync.writeUpdate(encoder, payload)));
  } catch (error) {
    if (!(error instanceof TooLargeError)) {
      throw error;
    }
    cell.closeSocket(socket, 4413, error.message); // After a code from 4400 to 4499, y-websocket does not connect again.
  }
}
