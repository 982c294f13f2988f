// The frames of the guests' protocol, which Sluice's docs/guest-protocol.md defines.
import type { Payload, SqlValue } from "../index.js";

export const version = 3;

// prettier-ignore
export const Type = {
  event: 1, cancel: 2, reply: 3, settle: 4, drop: 5, stepped: 6, lag: 7,
  hello: 16, enter: 17, idle: 18, memory: 19, fault: 20, done: 21, fail: 22, route: 23,
  head: 24, body: 25, query: 26, more: 27, close: 28, effect: 29, await: 30, memo: 31, step: 32, withheld: 33, log: 34, late: 35, doubt: 36,
} as const;

const Tag = { null: 0, integer: 1, float: 2, text: 3, blob: 4 } as const;

/** A frame's head has its length, its type and its event. */
export const headBytes = 9;

const wordRange = 2 ** 32;

function fitsIn64Bits(whole: number | bigint): boolean {
  return whole >= -(2 ** 63) && whole < 2 ** 63;
}

/** Names a value's type in an error, without quoting the value. */
export function typeName(value: unknown): string {
  if (value === undefined || value === null || Number.isNaN(value)) {
    return String(value);
  }
  return "a value of type " + Object.prototype.toString.call(value).slice("[object ".length, -1);
}

function bytesOf(value: unknown): Uint8Array | undefined {
  if (value instanceof Uint8Array) {
    return value;
  }
  if (ArrayBuffer.isView(value)) {
    return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  }
  return value instanceof ArrayBuffer ? new Uint8Array(value) : undefined;
}

const firstBytes = 256;
let pool = new ArrayBuffer(0);
let poolUsed = 0;

/** Returns room for a frame's beginning. The app never gets a frame, so frames can share a pool. */
function firstRoom(): Buffer {
  if (poolUsed === pool.byteLength) {
    [pool, poolUsed] = [new ArrayBuffer(32 * firstBytes), 0];
  }
  poolUsed += firstBytes;
  return Buffer.from(pool, poolUsed - firstBytes, firstBytes);
}

/** Builds one frame. A value of the wrong type throws before anything is sent. */
export class Writer {
  #buffer = firstRoom();
  #size = headBytes;

  constructor(type: (typeof Type)[keyof typeof Type], event: number) {
    this.#buffer.writeUInt8(type, 4);
    this.#buffer.writeUInt32LE(event, 5);
  }

  frame(): Buffer {
    this.#buffer.writeUInt32LE(this.#size - headBytes);
    return this.#buffer.subarray(0, this.#size);
  }

  /** Makes room for so many bytes, and returns where they go. It may replace the buffer. */
  #grow(bytes: number): number {
    const at = this.#size;
    this.#size += bytes;
    if (this.#size > this.#buffer.length) {
      const larger = Buffer.allocUnsafe(Math.max(this.#size + 64, 2 * this.#buffer.length));
      this.#buffer.copy(larger, 0, 0, at);
      this.#buffer = larger;
    }
    return at;
  }

  #byte(value: number): this {
    const at = this.#grow(1);
    this.#buffer.writeUInt8(value, at);
    return this;
  }

  flag(set: boolean): this {
    return this.#byte(set ? 1 : 0);
  }

  uint(value: number): this {
    const at = this.#grow(4);
    this.#buffer.writeUInt32LE(value, at);
    return this;
  }

  int(value: number | bigint): this {
    if (!fitsIn64Bits(value)) {
      throw new RangeError("an integer must fit in 64 bits");
    }
    const at = this.#grow(8);
    this.#buffer.writeBigInt64LE(BigInt(value), at);
    return this;
  }

  text(value: string): this {
    if (typeof value !== "string") {
      throw new TypeError(`expected a string, and got ${typeName(value)}`);
    }
    if (!value.isWellFormed()) {
      throw new TypeError("a string has a lone surrogate, such as half an emoji, which UTF-8 cannot hold: toWellFormed() replaces it");
    }
    const size = Buffer.byteLength(value);
    const at = this.uint(size).#grow(size);
    this.#buffer.write(value, at);
    return this;
  }

  latin1(value: string): this {
    const at = this.uint(value.length).#grow(value.length);
    this.#buffer.write(value, at, "latin1");
    return this;
  }

  texts(values: readonly string[]): this {
    this.uint(values.length);
    for (const value of values) {
      this.text(value);
    }
    return this;
  }

  bytes(value: Payload): this {
    if (typeof value === "string") {
      return this.text(value);
    }
    const bytes = bytesOf(value);
    if (!bytes) {
      throw new TypeError(`expected a string or bytes, and got ${typeName(value)}`);
    }
    const at = this.uint(bytes.length).#grow(bytes.length);
    this.#buffer.set(bytes, at);
    return this;
  }

  /** Adds an argument of a statement. It refuses NaN, which SQLite would store as NULL. */
  value(value: unknown): this {
    if (value === null) {
      return this.#byte(Tag.null);
    }
    if (typeof value === "string") {
      return this.#byte(Tag.text).text(value);
    }
    if (typeof value === "bigint" || typeof value === "boolean" || (typeof value === "number" && Number.isInteger(value) && fitsIn64Bits(value))) {
      return this.#byte(Tag.integer).int(BigInt(value));
    }
    if (typeof value === "number" && !Number.isNaN(value)) {
      const at = this.#byte(Tag.float).#grow(8);
      this.#buffer.writeDoubleLE(value, at);
      return this;
    }
    const bytes = bytesOf(value);
    if (!bytes) {
      throw new TypeError(`SQL takes null, a number, a bigint, a boolean, a string or bytes, and got ${typeName(value)}`);
    }
    return this.#byte(Tag.blob).bytes(bytes);
  }
}

/** Takes the fields of one frame, in order. What it returns shares no memory with the frame. */
export class Reader {
  readonly type: number;
  readonly event: number;
  readonly #frame: Buffer;
  #at = headBytes;

  constructor(frame: Buffer) {
    this.#frame = frame;
    this.type = frame.readUInt8(4);
    this.event = frame.readUInt32LE(5);
  }

  #take(bytes: number): number {
    this.#at += bytes;
    return this.#at - bytes;
  }

  /** Reads a last flag, which is left out unless it is set. */
  optionalFlag(): boolean {
    return this.#at < headBytes + this.#frame.readUInt32LE() && this.flag(); // A reply's buffer goes on past its end.
  }

  flag(): boolean {
    return this.#frame.readUInt8(this.#take(1)) !== 0;
  }

  uint(): number {
    return this.#frame.readUInt32LE(this.#take(4));
  }

  /** Returns a number where that is exact. */
  int(): number | bigint {
    const at = this.#take(8);
    const nearest = this.#frame.readInt32LE(at + 4) * wordRange + this.#frame.readUInt32LE(at);
    return Number.isSafeInteger(nearest) ? nearest : this.#frame.readBigInt64LE(at);
  }

  text(): string {
    const at = this.#take(this.uint());
    return at === this.#at ? "" : this.#frame.toString("utf8", at, this.#at);
  }

  /** Header fields are in Latin-1, as the Fetch standard has them. */
  latin1(): string {
    const at = this.#take(this.uint());
    return this.#frame.toString("latin1", at, this.#at);
  }

  texts(): string[] {
    const all = [];
    for (let left = this.uint(); left > 0; left--) {
      all.push(this.text());
    }
    return all;
  }

  /** The result has an ArrayBuffer of its own. One from Node's pool would also hold other cells' data. */
  bytes(): Buffer<ArrayBuffer> {
    const at = this.#take(this.uint());
    const copy = Buffer.allocUnsafeSlow(this.#at - at);
    this.#frame.copy(copy, 0, at, this.#at);
    return copy;
  }

  value(): SqlValue {
    switch (this.#frame.readUInt8(this.#take(1))) {
      case Tag.integer:
        return this.int();
      case Tag.float:
        return this.#frame.readDoubleLE(this.#take(8));
      case Tag.text:
        return this.text();
      case Tag.blob:
        return this.bytes();
      default:
        return null;
    }
  }
}

/** Cuts a stream of bytes into frames. */
export class Splitter {
  #pieces: Buffer[] = [];
  #size = 0;
  #wanted = headBytes;

  /** Returns the frames that the piece completes. */
  add(piece: Buffer): Reader[] {
    this.#pieces.push(piece);
    this.#size += piece.length;
    const frames: Reader[] = [];
    if (this.#size < this.#wanted) {
      return frames;
    }
    let rest = this.#pieces.length === 1 ? piece : Buffer.concat(this.#pieces);
    for (;;) {
      this.#wanted = headBytes + (rest.length < headBytes ? 0 : rest.readUInt32LE());
      if (rest.length < this.#wanted) {
        break;
      }
      frames.push(new Reader(rest.subarray(0, this.#wanted)));
      rest = rest.subarray(this.#wanted);
    }
    this.#pieces = rest.length > 0 ? [rest] : [];
    this.#size = rest.length;
    return frames;
  }
}
