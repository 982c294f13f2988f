#!/usr/bin/env python3
# A regression of the fix of SQL7. One awaited transaction replaces a table's rows with those of a stream. Nothing runs beside it, so it must succeed, as under 0.6.0.
# In the control the same handlers have no transaction.
from rig import *
c = Cluster(); c.fleet(tsapp('''
import { createInterface } from "node:readline"; import { Readable } from "node:stream"; import { createGunzip, gzipSync } from "node:zlib"; import { once } from "node:events"; import { pipeline } from "node:stream/promises";
const lines = (request) => createInterface({ input: Readable.fromWeb(request.body) });
const cases = {
  pipeinside: (request, add) => () => request.body.pipeThrough(new TextDecoderStream()).pipeTo(new WritableStream({ write: add })),
  pipe(request, add) { const text = request.body.pipeThrough(new TextDecoderStream()); return () => text.pipeTo(new WritableStream({ write: add })); },
  readlineinside: (request, add) => () => once(lines(request).on("line", add), "close"),
  readline(request, add) { const all = lines(request); return () => once(all.on("line", add), "close"); },
  gunzip(request, add) { const unzip = createGunzip(); unzip.end(gzipSync("a")); return () => once(unzip.on("data", (b) => add(String(b))), "end"); },
  forawait(request, add) { const text = request.body.pipeThrough(new TextDecoderStream()); return async () => { for await (const part of text) add(part); }; },
};
export default { migrations: ["CREATE TABLE lines (text TEXT)"],
  async fetch(request, cell) {
    const fill = cases[new URL(request.url).pathname.split("/").at(-1)](request, (text) => void cell.sql.run("INSERT INTO lines VALUES (?)", text));
    const replace = async () => { cell.sql.run("DELETE FROM lines"); await fill(); return cell.sql.get("SELECT count(*) AS n FROM lines").n; };
    return Response.json(await (PLAIN ? replace() : cell.transactionSync(replace)));
  } };'''.replace('PLAIN', str(CONTROL).lower())))
got = {name: c.req('POST', f'/{name}/{name}', 'a')[:2] for name in 'pipeinside pipe readlineinside readline gunzip forawait'.split()}; say(got)
say(set(re.findall(r'error="([^"]{40,90})', c.cli('logs', 'notes').text)))
refused = [name for name, answer in got.items() if answer != (200, '1')]
verdict(not refused, f'sound handlers that were refused: {refused}')
