#!/usr/bin/env python3
"""A TypeScript preview fetches from a listed service in a worker thread. CONTROL=1: it does so in the handler."""
from rig import *
import http.server as hs
class H(hs.BaseHTTPRequestHandler):
    def do_GET(s): s.send_response(200); s.end_headers()
    def log_message(*a): pass
s = hs.ThreadingHTTPServer(('127.0.0.2', 9001), H); threading.Thread(target=s.serve_forever, daemon=True).start()
d = tsapp('''import { once } from "node:events"; import { Worker, workerData, parentPort } from "node:worker_threads";
const call = () => fetch("http://127.0.0.2:9001/").then((a) => a.status, (e) => String(e.cause));
if (workerData == "w") call().then((t) => parentPort.postMessage(t));
export default { fetch: async () => Response.json(%s ? await call() : (await once(new Worker(new URL(import.meta.url), { workerData: "w" }), "message"))[0]) };''' % str(CONTROL).lower())
c = Cluster(18100, '--hosts', '1'); c.fleet(d, limits={'cores': 1}, previews={'outbound': ['127.0.0.2:9001']}); c.cli('preview', 'create', 'notes', 'pr', d, '--wait')
assert c.get('/a/') == 200
got = c.get('/a/', fleet='pr.notes')
verdict(got == 200, f'the preview got {got}')
