#!/usr/bin/env python3
"""A preview's node is killed while it runs a task. onResult must get task-lost "about 10 s after the task's node dies". The preview sleeps after 2 s (IDLE).
CONTROL=1 has it sleep after 30 s."""
from rig import *
c = Cluster(18100, '--hosts', '1')
app = tsapp('''
async function work() { await new Promise((r) => setTimeout(r, 20000)); return "done"; }
export default { migrations: ["CREATE TABLE results (said, at)"], tasks: { work },
  fetch(r, c) { if (r.method === "POST") c.start("t", work, 0); return Response.json(c.sql.all("SELECT * FROM results")); },
  onResult(_n, r, c) { c.sql.run("INSERT INTO results VALUES (?, ?)", r.ok ? "ok" : r.error.code, Date.now() / 1000); } };''')
c.fleet(app, limits={'cores': 1}, previews={'idle': '30s' if CONTROL else os.environ.get('IDLE', '2s')}); c.cli('preview', 'create', 'notes', 'p', app, '--wait')
assert c.req('POST', '/a/', fleet='p.notes')[0] == 200; time.sleep(1)
os.kill(c.processes('sluice-node-p.notes')[0], signal.SIGKILL); killed, seen = time.time(), set()
while time.time() < killed + 70: seen |= set(c.processes('sluice-node-p.notes')); time.sleep(.2)
got = c.get('/a/', fleet='p.notes')
verdict(bool(got) and got[0]['at'] < killed + 40, f'70 s after the kill, the results are {[(r["said"], round(r["at"] - killed)) for r in got]}; the preview has had {len(seen)} processes since')
