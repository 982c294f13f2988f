// The three pipes between this process and its node.
import { readSync, writeSync } from "node:fs";
import { Socket } from "node:net";
import { headBytes, Reader, Splitter, type Writer } from "./wire.js";

const eventsFD = 3;
const repliesFD = 4;
const callsFD = 5;

/** Most replies fit in this. A reply's Reader is therefore of use only until the next call. */
const replyBuffer = Buffer.allocUnsafeSlow(64 << 10);

let queued: Buffer[] = [];
let replied = 0;

/**
 * Is set from a frame's first byte until its last, or its reply's. A stack that overflows in between leaves it set.
 * The next call would then take this one's reply, which may be another cell's, so the process must end.
 */
let midway = false;

export function isMidway(): boolean {
  return midway;
}

function begin(): void {
  if (midway) {
    writeSync(2, "FATAL ERROR: a call to the node was cut short, as by a stack overflow\n");
    process.kill(process.pid, "SIGKILL");
  }
  midway = true;
}

/** Has a frame go with the next that is sent. */
export function queue(frame: Writer): void {
  queued.push(frame.frame());
}

/** Sends the queued frames, and then this one. */
export function send(frame?: Writer): void {
  begin();
  write(frame);
  midway = false;
}

function write(frame?: Writer): void {
  if (frame) {
    queue(frame);
  }
  const [first] = queued;
  const bytes = first && queued.length === 1 ? first : Buffer.concat(queued);
  queued = [];
  for (let at = 0; at < bytes.length;) {
    at += uninterrupted(() => writeSync(callsFD, bytes, at));
  }
}

/** Sends a frame, and blocks the thread until its reply has come. */
export function call(frame: Writer): Reader {
  begin();
  write(frame);
  let reply = replyBuffer;
  const had = fill(reply, 0, headBytes);
  const size = headBytes + reply.readUInt32LE();
  if (size > reply.length) {
    reply = Buffer.allocUnsafeSlow(size);
    replyBuffer.copy(reply, 0, 0, had);
  }
  fill(reply, had, size);
  midway = false;
  replied += size;
  return new Reader(reply);
}

/** Adds up the sizes of all replies so far. */
export function repliedBytes(): number {
  return replied;
}

function fill(buffer: Buffer, had: number, wanted: number): number {
  while (had < wanted) {
    const read = uninterrupted(() => readSync(repliesFD, buffer, had, buffer.length - had, null));
    if (read === 0) {
      throw new Error("the node has gone");
    }
    had += read;
  }
  return had;
}

function uninterrupted(io: () => number): number {
  for (;;) {
    try {
      return io();
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EINTR") {
        throw error;
      }
    }
  }
}

/** Calls `take` with the frames that the node sends unasked, as many as have come together. */
export function listen(take: (frames: Reader[]) => void): void {
  const splitter = new Splitter();
  new Socket({ fd: eventsFD, readable: true, writable: false }).on("data", (piece: Buffer) => {
    take(splitter.add(piece));
  });
}
