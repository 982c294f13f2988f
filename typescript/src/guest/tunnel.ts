// A preview's process can make no connection. Its node makes each, and passes the bytes both ways.
import { createRequire, syncBuiltinESMExports } from "node:module";
import { Socket } from "node:net";
import { Duplex } from "node:stream";
import type * as TLS from "node:tls";
import type { Payload } from "../index.js";
import { send } from "./channel.js";
import { readStatus } from "./run.js";
import { nobody } from "./thread.js";
import { Type, Writer, type Reader } from "./wire.js";

const pieceBytes = 32 << 10;

const underWay = new Map<number, (frame: Reader) => void>();
let lastNumber = 0;

const nextNumber = (): number => (lastNumber = (lastNumber + 1) >>> 0);

export function stepped(frame: Reader): void {
  const call = frame.uint();
  underWay.get(call)?.(frame);
  underWay.delete(call);
}

async function step(name: string, connection: number, data: Payload = ""): Promise<Buffer> {
  const call = nextNumber();
  send(new Writer(Type.step, nobody.id).uint(call).text(name).uint(connection).bytes(data));
  const frame = await new Promise<Reader>((resolve) => underWay.set(call, resolve));
  const status = readStatus(frame);
  if (status) {
    throw Object.assign(new Error(status.message), { code: name === "connect" ? "ECONNREFUSED" : "ECONNRESET" });
  }
  return frame.bytes();
}

/** Reads the arguments of `connect`: options, or a port with or without a host and options, and then perhaps a listener. */
function parse(given: unknown[]): [TLS.ConnectionOptions, (() => void) | undefined] {
  const args = given.flat(); // net.connect passes its own on as an array.
  const [first, second] = args;
  const options = args.find((arg) => typeof arg === "object") as TLS.ConnectionOptions | undefined;
  const listener = args.find((arg) => typeof arg === "function") as (() => void) | undefined;
  return [
    typeof first === "object" ? { ...options } : { port: Number(first), ...(typeof second === "string" && { host: second }), ...options },
    listener,
  ];
}

function connect(this: Socket, ...args: unknown[]): Socket {
  const [{ host = "localhost", port = 0 }, listener] = parse(args);
  const connection = nextNumber();
  const fail = (error: unknown): unknown => this.destroy(error as Error);
  const connected = step("connect", connection, `${host.includes(":") ? `[${host}]` : host}:${port}`);
  const next = (name: string, data?: Buffer): Promise<Buffer> => connected.then(() => step(name, connection, data));
  const write = async (bytes: Buffer): Promise<void> => {
    for (let at = 0; at < bytes.length; at += pieceBytes) {
      await next("write", bytes.subarray(at, at + pieceBytes));
    }
  };
  const callBack = (work: Promise<unknown>, done: (error?: unknown) => void): unknown => work.then(() => undefined).then(done, done);
  Object.assign(this, {
    connecting: true,
    _writev: null,
    _write(piece: string | Buffer, encoding: BufferEncoding, done: () => void) {
      callBack(write(typeof piece === "string" ? Buffer.from(piece, encoding) : piece).then(stir), done);
    },
    _final(done: () => void) {
      // The other side may have closed already, which the reader learns.
      callBack(
        next("end").catch(() => undefined),
        done,
      );
    },
    _read: () => {
      next("read").then((piece) => {
        stir();
        this.push(piece.length > 0 ? piece : null);
        this.read(0); // Without this, a socket that nobody reads would not notice its end.
      }, fail);
    },
  });
  const stir = (): unknown => this.timeout && this.setTimeout(this.timeout);
  this.once("close", () => void next("close").catch(() => undefined));
  connected.then(() => {
    if (!this.destroyed) {
      Object.assign(this, { connecting: false });
      this.emit("connect");
      this.emit("ready");
      this.read(0);
    }
  }, fail);
  return listener ? this.once("connect", listener) : this;
}

/** TLS takes a Socket without a descriptor for one that has yet to connect, and would wait for ever. */
function asStream(socket: Duplex): Duplex {
  const stream = new Duplex({
    read: () => socket.resume(),
    write: (piece: Buffer, _, done) => socket.write(piece, done),
    final: (done) => socket.end(done),
    destroy(error, done) {
      socket.destroy();
      done(error);
    },
  });
  socket.on("data", (piece) => stream.push(piece) || socket.pause());
  socket.on("end", () => stream.push(null));
  socket.on("error", (error) => stream.destroy(error));
  return stream;
}

/** Has `fetch`, `node:http`, `node:net` and `node:tls` connect through the node. TLS still ends in this process. */
export function connectThroughNode(): void {
  Socket.prototype.connect = connect;
  const tls = createRequire("/")("node:tls") as { connect: typeof TLS.connect }; // An import would slow the start of every guest.
  const secure = tls.connect;
  tls.connect = (...args: unknown[]) => {
    const [options, listener] = parse(args);
    if (options.socket) {
      return secure({ ...options, socket: asStream(options.socket) }, listener);
    }
    // Only the TLS socket may end by itself, once it has been read to its end.
    const socket = connect.call(new Socket({ allowHalfOpen: true }), options);
    const secured = secure({ ...options, socket: asStream(socket) }, listener);
    secured.allowHalfOpen = Boolean((options as { allowHalfOpen?: boolean }).allowHalfOpen);
    socket.once("connect", () => secured.emit("connect"));
    return options.timeout ? secured.setTimeout(options.timeout) : secured;
  };
  syncBuiltinESMExports();
}
