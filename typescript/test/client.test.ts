import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingHttpHeaders, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { deflateRawSync, deflateSync, gzipSync } from "node:zlib";
import { follow, send, UnknownOutcomeError } from "../src/client.js";

type Step = (answer: ServerResponse) => unknown;

/** Serves each request with the next step, and any further ones with the last. */
async function serve(t: TestContext, ...steps: Step[]) {
  const seen: { headers: IncomingHttpHeaders; body: string }[] = [];
  const server = createServer((request, answer) => {
    void text(request).then((body) => (steps[seen.push({ headers: request.headers, body }) - 1] ?? steps.at(-1))?.(answer));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.close().closeAllConnections();
  });
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/`, seen };
}

function answering(status: number, headers: Record<string, string> = {}): Step {
  return (answer) => answer.writeHead(status, headers).end("body");
}

const fromApp = (status: number) => answering(status, { "Sluice-Node": "n" });
const fromSluice = (status: number, more = {}) => answering(status, { "Sluice-Error": "why", ...more });
/** A redirect as a gateway sends it to `send`. */
const masked = (status: number, Location: string, more = {}) =>
  answering(200, { "Sluice-Node": "n", "Sluice-Redirect": String(status), Location, ...more });
const lost: Step = (answer) => answer.destroy();
const cutShort: Step = (answer) => answer.writeHead(200, { "Content-Length": "9" }).write("half", () => answer.destroy());

test("every try of a write has the same key and the same body", async (t) => {
  const { url, seen } = await serve(t, lost, fromSluice(504), cutShort, answering(502), fromApp(201));
  const body = new FormData();
  body.set("note", "é");
  const answer = await send(url, { method: "POST", body });
  assert.deepEqual([answer.status, await answer.text(), seen.length], [201, "body", 5]);
  assert.equal(new Set(seen.map((s) => JSON.stringify(s))).size, 1);
  assert.match(JSON.stringify(seen[0]), /"idempotency-key":"sluice-[0-9a-f]{32}".*é/);

  await send(new Request(url, { method: "DELETE" }));
  await send(url, { method: "PUT", headers: { "Idempotency-Key": "mine" } });
  await send(url);
  const keys = seen.slice(4).map((s) => s.headers["idempotency-key"]);
  assert.ok(keys[1] && keys[1] !== keys[0]);
  assert.deepEqual(keys.slice(2), ["mine", undefined]);
  await assert.rejects(send(url, { method: "PUT", headers: { "Idempotency-Key": "" } }), /must not be empty/);
});

test("an answer that another try would not change is returned", async (t) => {
  for (const step of [fromApp(503), fromApp(429), fromSluice(500), fromSluice(413), fromSluice(503, { "Sluice-Replayed": "true" })]) {
    const { url, seen } = await serve(t, step);
    assert.equal((await send(url, { method: "POST" })).ok, false);
    assert.equal(seen.length, 1);
  }
});

test("no try begins before Retry-After, or once the key may have expired", async (t) => {
  const soon = await serve(t, fromSluice(503, { "Retry-After": "1" }), fromApp(200));
  const began = performance.now();
  assert.equal((await send(soon.url)).status, 200);
  assert.ok(performance.now() - began >= 1000);

  const late = await serve(t, fromSluice(503, { "Retry-After": "540" }));
  await assert.rejects(send(late.url, { method: "POST", patience: Infinity }), UnknownOutcomeError);
  assert.equal(late.seen.length, 1);

  const wokenAt = Date.now() + 11 * 60_000;
  const asleep = await serve(t, (answer) => [t.mock.method(Date, "now", () => wokenAt), lost(answer)]);
  await assert.rejects(send(asleep.url, { method: "POST", patience: Infinity }), UnknownOutcomeError);
  assert.equal(asleep.seen.length, 1);
});

test("a refusal does not hide that an earlier try may have taken effect", async (t) => {
  for (const step of [fromSluice(503, { "Retry-After": "100" }), fromApp(401), fromSluice(404)]) {
    const { url, seen } = await serve(t, lost, step);
    await assert.rejects(send(url, { method: "POST" }), (error: UnknownOutcomeError) => error.key === seen[0]?.headers["idempotency-key"]);
  }
});

test("an abort ends the tries", async (t) => {
  for (const [method, name] of Object.entries({ GET: "AbortError", POST: "UnknownOutcomeError" })) {
    const stop = new AbortController();
    const { url } = await serve(t, stop.abort.bind(stop, undefined));
    await assert.rejects(send(url, { method, signal: stop.signal }), { name });
  }
});

const events = { "Content-Type": "text/event-stream; charset=utf-8" };

test("a stream goes on after its last whole event", async (t) => {
  let first: ServerResponse | undefined;
  const { url, seen } = await serve(
    t,
    (answer) => (first = answer).writeHead(200, events).write("\ufeff: hello\n\nid: é1\r\nevent: word\rdata: a\ndata:  b\n\nid: 2\ndata: half"),
    fromSluice(503),
    async (answer) => {
      answer.writeHead(200, events);
      for (const byte of Buffer.from("id: 2\r\ndata: 😀\r\ndata\r\n\r\ndata:last\n\n")) {
        await new Promise((resolve) => answer.write(Buffer.of(byte), () => setTimeout(resolve)));
      }
      answer.end();
    },
  );
  const got = [];
  for await (const event of follow(url, { after: "0" })) {
    got.push(Object.values(event));
    first?.destroy();
  }
  // prettier-ignore
  assert.deepEqual(got, [["é1", "word", "a\n b"], ["2", "message", "😀\n"], ["2", "message", "last"]]);
  const ids = seen.map((s) => Buffer.from(String(s.headers["last-event-id"]), "latin1").toString());
  assert.deepEqual(ids, ["0", "é1", "é1"]);
});

test("leaving a stream closes it, and what is no stream is thrown", async (t) => {
  let closed: Promise<unknown> | undefined;
  const open: Step = (answer) => [(closed = once(answer, "close")), answer.writeHead(200, events).write("data: a\n\n")];
  const { url } = await serve(t, open, fromApp(404), fromApp(204));
  for await (const event of follow(url)) {
    assert.equal(event.data, "a");
    break;
  }
  await closed;
  await assert.rejects(follow(url).next(), /status 404/);
  assert.equal((await follow(url).next()).done, true);
  await assert.rejects(follow(url, { method: "POST" }).next(), /only a GET/);
});

// Node.js refuses a header that is cut short, so these end each as Chromium does.
const cutHeader =
  (head: string): Step =>
  (answer) =>
    answer.socket?.end(`HTTP/1.1 ${head}\r\n\r\n`);

test("a header that was cut short is no answer", async (t) => {
  const write = await serve(t, cutHeader("200 OK"), cutHeader("201 Created\r\nSluice-Node: n"), fromApp(201));
  assert.equal(await (await send(write.url, { method: "POST" })).text(), "body");

  const chunked = await serve(t, (answer) => answer.writeHead(200, { "Transfer-Encoding": "chunked" }).end(), fromApp(200));
  assert.equal(await (await send(chunked.url)).text(), "body");

  const eventStream = { "Content-Type": "text/event-stream" };
  const stream = await serve(t, cutHeader("200 OK"), cutHeader("200 OK\r\nContent-Type: text/event-stream"), (a) =>
    a.writeHead(200, { ...eventStream, "Sluice-Node": "n" }).end(),
  );
  assert.deepEqual([(await follow(stream.url).next()).done, stream.seen.length], [true, 3]);

  for (const [method, status] of Object.entries({ POST: 200, DELETE: 204, HEAD: 200 })) {
    const empty = await serve(t, (answer) => answer.writeHead(status, method === "POST" ? { "Content-Length": "0" } : {}).end());
    assert.deepEqual([(await send(empty.url, { method })).status, empty.seen.length], [status, 1]);
  }
});

test("a failure is not taken for the write's, if fetch may have sent that before", async (t) => {
  const untried = (millis: number) => answering(401, { "Sluice-Node": "n", "Sluice-Tried": `false; within=${millis}` });
  assert.equal((await send((await serve(t, untried(3_600_000))).url, { method: "POST" })).status, 401);
  const redirect = answering(303, { Location: "/shown" });
  for (const steps of [
    [fromSluice(503, { "Retry-After": "100" })],
    [fromSluice(422)],
    [answering(401, { "Sluice-Node": "n", "Sluice-Tried": "true" })],
    [(answer: ServerResponse) => setTimeout(untried(20), 30, answer)],
  ]) {
    await assert.rejects(send((await serve(t, ...steps)).url, { method: "POST" }), UnknownOutcomeError);
  }
  assert.equal((await send((await serve(t, redirect, fromApp(404))).url)).status, 404);
  assert.equal((await send((await serve(t, fromSluice(422))).url, { method: "PUT", headers: { "Idempotency-Key": "mine" } })).status, 422);
});

test("a write's redirect is returned, and not followed", async (t) => {
  for (const steps of [
    [masked(307, "/moved")],
    [lost, masked(307, "/moved", { "Sluice-Replayed": "true" })],
    [answering(307, { Location: "/moved" })],
  ]) {
    const { url, seen } = await serve(t, ...steps);
    const answer = await send(url, { method: "POST", headers: { "Idempotency-Key": "mine", Accept: "text/html" } });
    assert.deepEqual([answer.status, answer.headers.get("Location"), answer.url, await answer.text()], [307, "/moved", url, "body"]);
    assert.deepEqual([seen.length, seen[0]?.headers.accept], [steps.length, "text/html, sluice/end, sluice/exchange"]);
  }
  await assert.rejects(send("http://127.0.0.1/", { method: "POST", redirect: "follow" }), /leave out the option/);
});

test("a byte that stands for an empty body is taken off", async (t) => {
  const { url } = await serve(t, answering(201, { "Sluice-Node": "n", "Sluice-Empty": "true" }));
  const answer = await send(url, { method: "POST" });
  assert.deepEqual(
    [answer.status, answer.statusText, answer.url, answer.headers.get("Content-Length"), await answer.text()],
    [201, "Created", url, "0", ""],
  );
});

test("a read's redirect is followed as fetch would, once it has come whole", async (t) => {
  const other = await serve(t, fromApp(200));
  const cut = cutHeader("200 OK\r\nLocation: /use\r\nSluice-Redirect: 302");
  const { url, seen } = await serve(t, cut, masked(302, "/user"), masked(307, other.url));
  const answer = await send(url, { headers: { Authorization: "secret", Note: "kept" } });
  assert.deepEqual([answer.status, answer.url, answer.redirected], [200, other.url, true]);
  assert.deepEqual(
    [...seen, ...other.seen].map(({ headers }) => [headers.authorization, headers.note]),
    [...Array<string[]>(3).fill(["secret", "kept"]), [undefined, "kept"]],
  );

  const circle = await serve(t, masked(302, "/"));
  assert.equal((await send(circle.url, { redirect: "manual" })).status, 302);
  await assert.rejects(send(circle.url, { redirect: "error" }), /cannot be followed/);
  await assert.rejects(send(circle.url), /cannot be followed/);
  assert.equal(circle.seen.length, 2 + 21);
  await assert.rejects(send((await serve(t, masked(302, "data:,a"))).url), /cannot be followed/);
});

test("a form that is sent again has the same bytes", async (t) => {
  const { url, seen } = await serve(t, fromApp(200));
  const body = new FormData();
  body.set("note", "é\r\n--sluice-form-0-\r\n");
  body.set("file", new Blob([Uint8Array.of(0, 128, 255)]));
  const init = { method: "POST", body, headers: { "Idempotency-Key": "mine" } };
  await send(url, init);
  await send(new Request(url, init));
  assert.deepEqual(seen[0], seen[1]);
  assert.equal(seen[0]?.headers["content-type"], "multipart/form-data; boundary=sluice-form-1-");
  assert.match(seen[0].body, /^--sluice-form-1-\r\n.*é\r\n--sluice-form-0-\r\n\r\n--sluice-form-1-\r\n.*\0..\r\n--sluice-form-1---(\r\n)?$/s);
});

test("a stream that lacks its promised mark has been cut", async (t) => {
  const marked = { ...events, "Sluice-Marked-End": "true", Connection: "close" };
  const { url, seen } = await serve(
    t,
    (answer) => answer.writeHead(200, marked).write("id: 1\ndata: a\n\n", () => answer.socket?.end()),
    (answer) => answer.writeHead(200, marked).end("data: b\n\n:end\n"),
  );
  const got = [];
  for await (const event of follow(url)) {
    got.push(event.data);
  }
  assert.deepEqual([got, seen.length, seen[0]?.headers.accept], [["a", "b"], 2, "text/event-stream, sluice/end, sluice/exchange"]);
});

test("an empty body is not whole if its header states a length", async (t) => {
  const { url } = await serve(t, fromApp(200));
  const cut = Object.defineProperty(new Response("", { headers: { "Content-Length": "4" } }), "url", { value: url });
  t.mock.method(globalThis, "fetch", () => Promise.resolve(cut), { times: 1 });
  assert.equal(await (await send(url, { method: "POST" })).text(), "body");
});

test("a connection that falls silent does not outlast the patience", { timeout: 60_000 }, async (t) => {
  const silences: Step[] = [() => undefined, (answer) => answer.writeHead(200, { "Content-Length": "9" }).write("half")];
  await Promise.all(
    silences.map(async (step) => assert.rejects(send((await serve(t, step)).url, { method: "POST", patience: 1 }), UnknownOutcomeError)),
  );
});

test("a redirect that may be a rejection does not say how the write ended", async (t) => {
  for (const steps of [
    [lost, answering(303, { Location: "/sign-in" })],
    [lost, masked(303, "/sign-in", { "Sluice-Tried": "false; within=3600000" })],
    [masked(303, "/sign-in", { "Sluice-Tried": "false; within=0" })], // The browser has sent it again, and the cell has moved.
    [answering(303, { "Sluice-Node": "n", "Sluice-Tried": "true" })],
  ]) {
    await assert.rejects(send((await serve(t, ...steps)).url, { method: "POST" }), UnknownOutcomeError);
  }
  for (const steps of [[fromSluice(503), masked(303, "/page")], [masked(303, "/sign-in", { "Sluice-Tried": "false; within=3600000" })]]) {
    assert.equal((await send((await serve(t, ...steps)).url, { method: "POST" })).status, 303);
  }
});

test("an answer's clone is not collected before its body, which some versions of Node.js would cancel", async (t) => {
  const clones: WeakRef<Response>[] = [];
  const answer = new Response("body");
  Object.defineProperty(answer, "clone", {
    value() {
      const clone = Response.prototype.clone.call(answer);
      clones.push(new WeakRef(clone));
      return clone;
    },
  });
  t.mock.method(globalThis, "fetch", () => Promise.resolve(answer));
  await send("http://127.0.0.1/");
  await setImmediate();
  setFlagsFromString("--expose-gc");
  (runInNewContext("gc") as () => void)();
  assert.ok(clones.every((clone) => clone.deref()));
  assert.equal(await answer.text(), "body");
});

test("another origin's stream has not ended if its header was cut", async (t) => {
  const { url } = await serve(t, (answer) => answer.writeHead(200, events).end("data: a\n\n"));
  const cut = Object.defineProperties(new Response("", { headers: events }), { url: { value: url }, type: { value: "cors" } });
  t.mock.method(globalThis, "fetch", () => Promise.resolve(cut), { times: 1 });
  assert.equal((await follow(url).next()).value?.data, "a");
});

test("an empty stream has not ended if it states a length", async (t) => {
  const { url } = await serve(t, (answer) => answer.writeHead(200, events).end("data: a\n\n"));
  const cut = Object.defineProperty(new Response("", { headers: { ...events, "Content-Length": "9" } }), "url", { value: url });
  t.mock.method(globalThis, "fetch", () => Promise.resolve(cut), { times: 1 });
  assert.equal((await follow(url).next()).value?.data, "a");
});

test("an empty stream has ended only if its header shows that no mark was promised", async (t) => {
  const empty = (headers: Record<string, string>) => (answer: ServerResponse) => {
    answer.writeHead(200, { ...events, ...headers }).flushHeaders();
    answer.end();
  };
  for (const [headers, want] of [
    [{}, "a"],
    [{ "Sluice-Marked-End": "true", "Sluice-Node": "n" }, "a"],
    [{ "Sluice-Node": "n" }, undefined],
    [{ "Content-Length": "0" }, undefined],
  ] as const) {
    const { url } = await serve(t, empty(headers), (answer) => answer.writeHead(200, events).end("data: a\n\n"));
    assert.equal((await follow(url).next()).value?.data, want);
  }
});

test("a stream is never taken from a cache, which may have only its tail", async (t) => {
  const { url } = await serve(t, fromApp(204));
  const fetched = t.mock.method(globalThis, "fetch");
  await follow(url).next();
  assert.equal((fetched.mock.calls[0]?.arguments[0] as Request).cache, "no-store");
});

test("a redirect that is not followed does not say how a lost try ended", async (t) => {
  const write = { method: "POST", redirect: "manual" } as const;
  const rejected = answering(303, { Location: "/sign-in", "Sluice-Node": "n", "Sluice-Tried": "false; within=3600000" });
  await assert.rejects(send((await serve(t, lost, rejected)).url, write), UnknownOutcomeError);
  assert.equal((await send((await serve(t, rejected)).url, write)).status, 303);

  const opaque = Object.defineProperties(new Response(), { status: { value: 0 }, type: { value: "opaqueredirect" } });
  t.mock.method(globalThis, "fetch", () => Promise.resolve(opaque));
  await assert.rejects(send("http://127.0.0.1/", write), UnknownOutcomeError);
});

test("a slow repeat is given up before its cell forgets the key", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const givenUp: number[] = [];
  const { mock } = t.mock.method(globalThis, "fetch", async (_: unknown, { signal }: { signal: AbortSignal }) => {
    await once(signal, "abort");
    givenUp.push(Date.now());
    throw signal.reason;
  });
  mock.mockImplementationOnce(() => Promise.reject(new TypeError("lost")));
  const began = Date.now();
  const ended = assert.rejects(send("http://127.0.0.1/", { method: "POST", body: new Uint8Array(4_400_000) }), UnknownOutcomeError);
  while (givenUp.length === 0) {
    await setImmediate();
    t.mock.timers.tick(mock.callCount() > 0 ? 1000 : 0);
  }
  await ended;
  assert.equal(Math.round(((givenUp[0] ?? 0) - began) / 60_000), 8);
});

test("a body that lacks its promised mark is not whole", async (t) => {
  const header = { "Sluice-Node": "n", "Sluice-Marked-End": "MARK", Connection: "close" };
  const { url, seen } = await serve(
    t,
    (answer) => answer.writeHead(200, header).write("half", () => answer.destroy()),
    (answer) => answer.writeHead(200, header).end("half"),
    (answer) => answer.writeHead(200, header).end("wholeMARK"),
  );
  const answer = await send(url, { method: "POST" });
  assert.deepEqual([await answer.text(), answer.headers.has("Sluice-Marked-End"), seen.length], ["whole", false, 3]);
});

test("a repeat of a detached request ends at once as unknown", async (t) => {
  const { url, seen } = await serve(t, lost, fromSluice(504, { "Sluice-Node": "n", "Sluice-Replayed": "true" }));
  await assert.rejects(send(url, { method: "POST" }), UnknownOutcomeError);
  assert.equal(seen.length, 2);
});

test("a redirect's bytes name the same path as they do to fetch", async (t) => {
  const { url } = await serve(t, masked(303, Buffer.from("/rooms/café?é").toString("latin1")), fromApp(200));
  assert.equal((await send(url)).url, `${url}rooms/caf%C3%A9?%C3%A9`);
});

test("a compressed body with a mark is decoded, even to nothing", async (t) => {
  const formats = [
    ["gzip", gzipSync],
    ["deflate", deflateSync],
    ["deflate", deflateRawSync],
  ] as const;
  for (const [format, compress] of formats) {
    for (const plain of ["", "text"]) {
      const header = { "Sluice-Node": "n", "Sluice-Marked-End": "MARK", "Sluice-Encoding": format };
      const { url } = await serve(t, (answer) => answer.writeHead(200, header).end(Buffer.concat([compress(plain), Buffer.from("MARK")])));
      assert.equal(await (await send(url)).text(), plain);
    }
  }
});
