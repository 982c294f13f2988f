// Each pair of uses must give with a stand-in just what it gives with the real thing.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { admitStandIns, requestOf, textOf } from "../src/guest/light.js";

const { Request: RealRequest, Response: RealResponse } = globalThis;
const realJSON = RealResponse.json.bind(RealResponse);
admitStandIns();

type Use<T> = (thing: T) => unknown;

const uses: Use<Request | Response>[] = [
  (r) => r.text(),
  (r) => r.json(),
  async (r) => Buffer.from(await r.arrayBuffer()),
  async (r) => (await r.blob()).type,
  (r) => r.body && text(r.body),
  (r) => [r.bodyUsed, r.body?.locked],
  async (r) => [[...r.clone().headers], await r.clone().text()],
  (r) => {
    r.headers.set("Content-Type", "text/x-changed");
    r.headers.append("Set-Cookie", "b=2");
  },
  (r) => [r.headers === r.headers, [...r.headers], r.url, r instanceof Request, r instanceof Response, Object.prototype.toString.call(r)],
  (r) => [r.constructor === Request, r.constructor === Response, Object.keys(r)],
];

async function outcomes<T>(make: () => T, steps: Use<T>[]): Promise<unknown[]> {
  const all = [];
  let thing: T | undefined;
  for (const step of steps) {
    try {
      all.push(await step((thing ??= make())));
    } catch (error) {
      all.push((error as Error).name);
    }
  }
  return all;
}

async function compare<T>(light: () => T, real: () => T, all: Use<T>[]): Promise<void> {
  for (const steps of all.flatMap((first) => all.map((second) => [first, second]))) {
    assert.deepEqual([steps.join(), await outcomes(light, steps)], [steps.join(), await outcomes(real, steps)]);
  }
}

test("a request's stand-in behaves as a Request does", async () => {
  const own: Use<Request>[] = [
    (r) => [r.method, r.signal.aborted, r.redirect],
    async (r) => [[...new Request(r.clone()).headers], await new Request(r, { method: "PUT" }).text()],
    (r) => new Request("http://other.localhost/", r).text(),
    (r) => new (class extends Request {})(r).text(),
  ];
  const headers = Object.entries({ "Content-Type": "text/plain", "X-Word": "tw\xc3\xb6" });
  const url = "http://App.localhost:80/a/../b c?d='";
  for (const [method, body] of [["GET"], ["post"], ["TRACE"], ["POST"], ["POST", '\xef\xbb\xbf{"a":"\xff"}']] as [string, string?][]) {
    const bytes = body ? Buffer.from(body, "latin1") : null;
    const real = () => new RealRequest(url, { method, headers, body: bytes });
    await compare(() => requestOf(url, method, headers, bytes), real, [...uses, ...own]);
  }
});

test("an answer's stand-in behaves as a Response does", async () => {
  const own: Use<Response>[] = [
    (r) => [r.status, r.ok, r.type],
    (r) => [r.statusText, r.redirected],
    async (r) => [[...new Response(null, r).headers], await new Response(r.body, r).text()],
  ];
  const odd = [null, 5, { status: 204 }, { status: 99 }, { status: 200.5 }, { status: null }, { statusText: "Fine" }, { headers: { "a b": "c" } }];
  for (const init of [undefined, { status: 404, headers: { "Content-Type": "a/b", "Set-Cookie": "a=1" } }, ...odd] as ResponseInit[]) {
    const all = odd.includes(init as never) ? own : [...uses, ...own];
    for (const body of [undefined, "", '"é\ud83d"']) {
      await compare(
        () => new Response(body, init),
        () => new RealResponse(body, init),
        all,
      );
      await compare(
        () => Response.json(body, init),
        () => realJSON(body, init),
        all,
      );
    }
  }
});

test("an answer's text is at hand only until its stream has been asked for", () => {
  const answer = new Response("half \ud83d");
  assert.equal(textOf(answer), "half \ufffd");
  assert.ok(answer.body);
  assert.equal(textOf(answer), undefined);
  assert.equal(textOf(new (class extends Response {})("a subclass's")), undefined);
});

test("fetch takes a request's stand-in", async (t) => {
  const server = createServer((request, answer) => void text(request).then((body) => answer.end(`${String(request.headers.added)} ${body}`)));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.close().closeAllConnections();
  });
  const request = requestOf(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`, "POST", [], Buffer.from("body"));
  request.headers.set("added", "header");
  assert.equal(await (await fetch(request)).text(), "header body");
});
