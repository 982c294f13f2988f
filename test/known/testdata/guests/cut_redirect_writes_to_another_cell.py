#!/usr/bin/env python3
"""In Chromium over plain HTTP, `send` POSTs to /userN7/old, which answers 307 to /new. The connection breaks once, within the Location.
CONTROL=1 breaks it just before that field."""
from rig import *
d = tsapp('''import script from "browser:./page.ts";
export default { migrations: ["CREATE TABLE t (v)"],
  async fetch(request, cell) {
    const path = new URL(request.url).pathname;
    if (path === "/page") return new Response(`<script type="module">${script}</script>`, { headers: { "content-type": "text/html" } });
    if (path === "/old") return new Response(null, { status: 307, headers: { location: "/new" } });
    if (request.method === "POST") cell.sql.run("INSERT INTO t VALUES (?)", await request.text());
    return Response.json(cell.sql.all("SELECT v FROM t").map((r) => r.v));
  } };''', {'src/page.ts': '''import { send } from "sluice/client";
(async () => { const out = [];
for (let i = 0; i < 5; i++) out.push(await send(`/user${i}7/old`, { method: "POST", body: "note" }).then((a) => a.status, (e) => e.name));
await fetch("/result/", { method: "POST", body: JSON.stringify(out) }); })();'''})
c = Cluster(18100, '--hosts', '1'); c.fleet(d)
cut = set()
def relay(a):
    b = socket.create_connection(('127.0.0.1', c.port))
    def up():
        try:
            while x := a.recv(65536): b.sendall(x)
        except OSError: pass
    threading.Thread(target=up, daemon=True).start()
    try:
        while x := b.recv(65536):
            if (at := x.find(b'Location: /user')) >= 0 and (field := x[at:at + 16]) not in cut:
                cut.add(field); a.sendall(x[:at if CONTROL else at + 16]); break
            a.sendall(x)
        a.shutdown(socket.SHUT_RDWR)
    except OSError: pass
l = socket.create_server(('127.0.0.1', 0))
def accept():
    while True: threading.Thread(target=relay, args=(l.accept()[0],), daemon=True).start()
threading.Thread(target=accept, daemon=True).start()
p = spawn('chromium', '--headless', '--no-sandbox', '--disable-gpu', '--no-proxy-server', '--disable-background-networking', '--remote-debugging-port=0', f'--user-data-dir={TMP}/browser', f'http://notes.localhost:{l.getsockname()[1]}/x/page')
out = json.loads(until(lambda: c.get('/result/'), 90, .5)[0]); p.terminate(); p.wait()
assert len(cut) == 5
got = [(s, c.get(f'/user{i}7/'), c.get(f'/user{i}/')) for i, s in enumerate(out)]
bad = sum(bool(other) or s == 200 and not own for s, own, other in got)
verdict(not bad, f'{bad} of 5 writes went to another cell; (status, own cell, other cell): {got[0]}')
