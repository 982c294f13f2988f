#!/usr/bin/env python3
"""Sequential handlers catch a failed transactionSync. Each must answer 200 with only the later row. CONTROL=1: the transactions succeed."""
from rig import *
import re, gzip, http.server as hs
class H(hs.BaseHTTPRequestHandler):
    protocol_version = 'HTTP/1.1'
    def do_GET(s): s.send_response(200); s.send_header('Content-Length', '2'); s.end_headers(); s.wfile.write(b'ok')
    def log_message(*a): pass
s = hs.ThreadingHTTPServer(('127.0.0.1', 0), H); threading.Thread(target=s.serve_forever, daemon=True).start()
src = '''import { Readable, Writable } from "node:stream"; import { pipeline } from "node:stream/promises"; import readline from "node:readline"; import http from "node:http"; import { setTimeout as sleep } from "node:timers/promises";
const check = () => { %s }, url = "http://127.0.0.1:%d/";
export default { migrations: ["CREATE TABLE t (v)"], async fetch(r, cell) {
 const put = (v) => cell.sql.run("INSERT INTO t VALUES (?)", v);
 const tx = (f) => cell.transactionSync(async () => { put("x"); await f(); check(); }).catch((e) => put(e.message));
 const cases = {
  async json() { await tx(() => r.json()); },
  async early() { const p = r.text(); await tx(() => p); },
  async clone() { const o = r.clone(); await tx(() => r.json()); await o.text(); },
  async clone2() { await tx(() => r.clone().json()); await r.text(); },
  async blob() { const b = await r.blob(); const s = b.stream(); await tx(async () => { for await (const x of s) check(); }); },
  async gen() { async function* g() { yield 1; await sleep(1); yield 2; } const it = g(); await tx(async () => { for await (const x of it) check(); }); },
  async genout() { async function* g() { yield 1; await sleep(1); } for await (const x of g()) await tx(() => sleep(1)); },
  async lines() { const l = readline.createInterface({ input: Readable.fromWeb(r.body) }); await tx(async () => { for await (const x of l) check(); }); },
  async linesin() { await tx(async () => { for await (const x of readline.createInterface({ input: Readable.fromWeb(r.body) })) check(); }); },
  async from() { const s = Readable.from([1, 2, 3]); await tx(async () => { for await (const x of s) check(); }); },
  async fromweb() { const s = Readable.fromWeb(r.body); await tx(async () => { for await (const x of s) check(); }); },
  async fromweball() { const s = Readable.fromWeb(r.body); await tx(async () => { for await (const x of s); }); },
  async pipeline() { await tx(() => pipeline(Readable.fromWeb(r.body), new Writable({ write(c, e, f) { f(); } }))); },
  async pipeto() { await tx(() => r.body.pipeTo(new WritableStream({ write() { check(); } }))); },
  async sink() { const w = new WritableStream({ write() { } }); await tx(() => r.body.pipeTo(w)); },
  async decodeall() { const s = r.body.pipeThrough(new TextDecoderStream()); await tx(async () => { for await (const x of s); }); },
  async decode() { const s = r.body.pipeThrough(new TextDecoderStream()); await tx(async () => { for await (const x of s) check(); }); },
  async split() { const s = r.body.pipeThrough(new TextDecoderStream()).pipeThrough(new TransformStream({ async transform(t, c) { for (const l of t.split("\\n")) c.enqueue(l); } })); await tx(async () => { for await (const x of s) check(); }); },
  async gzip() { const s = r.body.pipeThrough(new CompressionStream("gzip")).pipeThrough(new DecompressionStream("gzip")); await tx(async () => { for await (const x of s) check(); }); },
  async reader() { const d = r.body.getReader(); await tx(async () => { while (!(await d.read()).done); }); },
  async progress() { const t = new TransformStream(), w = t.writable.getWriter(), all = new Response(t.readable).text(); await tx(() => w.write(new Uint8Array(1))); await w.close(); await all; },
  async fetchbefore() { const a = await fetch(url); await tx(() => a.text()); await (await fetch(url)).text(); },
  async fetchunread() { await tx(() => fetch(url, { signal: AbortSignal.timeout(5000) })); await (await fetch(url)).text(); },
  async fetchlater() { let a; await tx(async () => { a = await fetch(url); }); await a.text(); },
  async http() { const g = () => new Promise((f) => http.get(url, (a) => a.resume().on("end", f))); await g(); await tx(g); await g(); },
  async lazy() { await tx(() => import("./m.js")); await import("./m.js"); },
  async race() { await Promise.race([tx(() => sleep(5)), sleep(3000)]); },
  async deadline() { const c = new AbortController(), d = sleep(3000, 0, { signal: c.signal }).catch(() => {}); await tx(() => Promise.race([sleep(1), d])); c.abort(); },
  async chain() { let q = Promise.resolve(); const run = (f) => { const p = q.then(f); q = p.catch(() => {}); return p; }; await tx(() => run(() => sleep(1))); await run(() => 1); },
  async nested() { await cell.transactionSync(async () => { await tx(() => cell.transactionSync(async () => { await sleep(1); })); }); },
  async digest() { await tx(() => crypto.subtle.digest("SHA-256", new Uint8Array(3))); },
 };
 await cases[r.url.split("/").pop()](); await sleep(20);
 return Response.json(cell.sql.all("SELECT v FROM t").map((x) => x.v));
} };''' % ('' if CONTROL else 'throw new Error("invalid");', s.server_port)
c = Cluster(18100, '--hosts', '1'); c.fleet(tsapp(src, {'src/m.js': 'export const a = await 1;'}), limits={'cores': 1})
got = {k: {c.req('POST', f'/{k}{i}/{k}', '[1,\n2]\n')[:2] for i in range(3)} for k in re.findall(r'(?m)^  async (\w+)\(\)', src)}
bad = {k: v for k, v in got.items() if v != {(200, b'["x"]' if CONTROL else b'["invalid"]')}}
say({l[l.find('a transactionSync'):][:110] for l in c.cli('logs', 'notes', ok=False, timeout=20).stdout.splitlines() if 'a transactionSync' in l})
verdict(not bad, f'{len(got)} cases; wrong: {bad}')
