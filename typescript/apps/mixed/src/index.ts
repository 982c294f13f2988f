// The twin of test/faults/mixed/app, which describes it.
import type { App, Cell } from "sluice";
import { fire, isStream, journal, onSnapshots, read, record, storeLater, write } from "./cell.js";
import { arrive, begin, books, perform, type Errand } from "./office.js";
import { cut, onPurpose, type Op } from "./op.js";
import release from "./release.json";

function decodeAndWrite(cell: Cell, message: Buffer): string {
  const [head, value] = cut(message);
  const o = JSON.parse(head) as Op;
  if (cell.caller && cell.caller !== ["ada", "bob"][o.ID % 2]) {
    throw new Error(`the caller is ${cell.caller}`);
  }
  const rows = write(cell, o, value);
  record(cell, o, false);
  if (o.Kind === "fail") {
    throw new Error(onPurpose);
  }
  return String(rows ?? "");
}

function greet(cell: Cell, socket: string): string {
  cell.send(socket, String(journal(cell).length));
  return socket;
}

async function serve(request: Request, cell: Cell): Promise<string | Buffer | null> {
  const { pathname, searchParams } = new URL(request.url);
  switch (`${request.method} ${pathname}`) {
    case "POST /write":
      return decodeAndWrite(cell, Buffer.from(await request.arrayBuffer()));
    case "GET /read":
      return read(cell, JSON.parse(searchParams.get("op") ?? "") as Op);
    case "GET /books":
      return books(cell);
    case "POST /errand":
      begin(cell, (await request.json()) as Errand);
      return null;
    case "POST /close":
      cell.purge();
      return null;
    case "GET /live":
      cell.subscribe(greet(cell, cell.accept()));
      return null;
    case "GET /stream":
      cell.setSocketState(greet(cell, cell.stream()), isStream);
      return null;
    default:
      throw new Error(`${pathname} is no route`);
  }
}

export default {
  migrations: release.migrations,
  tasks: { storeLater, perform },
  ...(onSnapshots && { readOnly: (request: Request) => ["/read", "/books"].includes(new URL(request.url).pathname) }),

  admit(request) {
    const [caller = ""] = (request.headers.get("authorization") ?? "").split(".");
    return caller === "eve" ? new Response(null, { status: 401 }) : caller;
  },

  async fetch(request, cell) {
    const headers = { "Mixed-Version": release.version };
    if (release.fault === "crash") {
      process.kill(process.pid, "SIGKILL");
    }
    try {
      if (release.fault === "errors") {
        throw new Error(onPurpose);
      }
      const body = await serve(request, cell);
      return new Response(body, { headers: { ...headers, "Mixed-At": String(journal(cell).length) } });
    } catch (error) {
      return new Response((error as Error).message + "\n", { status: 500, headers });
    }
  },

  onTimer(_name, payload, cell) {
    fire(cell, JSON.parse(payload.toString()) as Op);
  },
  onMail(from, mail, cell) {
    arrive(cell, { From: from }, ...cut(mail));
  },
  onProgress(name, part, cell) {
    arrive(cell, { Part: part.readUInt8() }, name, part.subarray(1));
  },
  onResult(name, result, cell) {
    arrive(cell, result.ok ? {} : { Failure: result.error.message }, name, result.ok ? result.value : Buffer.alloc(0));
  },
  onSignal(socket, message, signals) {
    if (typeof message === "string") {
      signals.signalTo(socket, `${signals.name} ${message}`);
    }
    return typeof message === "string";
  },
  onMessage(_socket, message, cell) {
    decodeAndWrite(cell, Buffer.from(message));
  },
} satisfies App;
