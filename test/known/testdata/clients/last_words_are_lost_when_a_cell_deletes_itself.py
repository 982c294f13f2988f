#!/usr/bin/env python3
# A handler tells its sockets and streams that the document is gone, closes them (4000, 1000) and purges the cell. It gets 200, and its feed entry would arrive.
# The clients get neither message nor code, but 1013, "try again later". `follow` does that, and makes the purged cell again. CONTROL=1 leaves the purge out.
from rig import *
app = tsapp('''export default { migrations: ["CREATE TABLE t (x)"], fetch(request, cell) {
  if (request.method === "DELETE") {
    cell.broadcast("deleted");
    for (const s of cell.sockets()) cell.closeSocket(s, cell.socketState(s).length ? 4000 : 1000);
    if (request.url.endsWith("purge")) cell.purge();
  } else if (request.headers.get("upgrade")) { const s = cell.accept(); cell.subscribe(s); cell.setSocketState(s, "ws"); } else cell.subscribe(cell.stream());
  return new Response();
} };''')
c = Cluster(28000, '--hosts', '1'); c.fleet(app, nodes=dict(min=1, max=1)); w = WS(c.port, '/doc/')
got = nodejs(app, '''import { follow, send } from "sluice/client"; const url = `http://notes.localhost:${process.env.P}/doc/`, events = []; let ended = false;
const deleted = new Promise((r) => setTimeout(r, 1500)).then(() => send(url + process.env.HOW, { method: "DELETE" }));
try { for await (const e of follow(url, { signal: AbortSignal.timeout(8000) })) events.push(e.data); ended = true; } catch {}
console.log(JSON.stringify({ status: (await deleted).status, events, ended }));''', P=str(c.port), HOW='keep' if CONTROL else 'purge')
frames = [w.recv()]
while frames[-1][0] == 1: frames.append(w.recv())
code = struct.unpack('>H', frames[-1][1][:2])[0]; assert got['status'] == 200; say(c.cli('cell', 'list', 'notes', ok=False).said)
verdict(got['events'] == ['deleted'] and got['ended'] and len(frames) == 2 and code == 4000, f'the socket got {len(frames) - 1} messages and the code {code}; follow got {got["events"]}, and {"ended" if got["ended"] else "connected again"}')
