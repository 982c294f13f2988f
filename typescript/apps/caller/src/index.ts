// POST /CELL/WAY sends a long text in one of several ways to the URL in its body, and says whether that has echoed it.
import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { Socket } from "node:net";
import type { Duplex } from "node:stream";
import { text } from "node:stream/consumers";
import { connect } from "node:tls";
import type { App } from "sluice";

const body = Array.from({ length: 50_000 }, (_, i) => `é${i}`).join("");

async function byHand(socket: Duplex): Promise<string> {
  socket.write(`POST / HTTP/1.0\r\nContent-Length: ${Buffer.byteLength(body)}\r\n\r\n${body}`);
  return (await text(socket)).split("\r\n\r\n")[1] ?? "";
}

const ways: Record<string, (url: URL) => Promise<string>> = {
  fetch: async (url) => (await fetch(url, { method: "POST", body })).text(),
  async request(url) {
    const sent = (url.protocol === "https:" ? https : http).request(url, { method: "POST" }).end(body);
    const [answer] = (await once(sent, "response")) as [http.IncomingMessage];
    return text(answer);
  },
  // A database's driver connects first, and may then ask for TLS.
  async socket(url) {
    const socket = new Socket().setNoDelay().connect(Number(url.port), url.hostname);
    await once(socket, "connect");
    return byHand(url.protocol === "https:" ? connect({ socket, host: url.hostname }) : socket);
  },
};

export default {
  async fetch(request) {
    try {
      const echoed = await ways[new URL(request.url).pathname.slice(1)]?.(new URL(await request.text()));
      return new Response(echoed === body ? "echoed" : "changed");
    } catch (error) {
      return new Response((((error as Error).cause ?? error) as Error).message);
    }
  },
} satisfies App;
