#!/usr/bin/env python3
"""Two writes go through one callback queue. The first is in a transactionSync that then fails, and the second is outside it. CONTROL=1 has no queue."""
from rig import *
c = Cluster(18100, '--hosts', '1'); c.fleet(tsapp('''
function oneAtATime() {
  const jobs = []; let busy = false;
  const next = () => { const job = jobs.shift(); busy = !!job; job?.(); };
  return (f) => new Promise((resolve) => { jobs.push(async () => { resolve(await f()); next(); }); if (!busy) next(); });
}
export default {
  migrations: ["CREATE TABLE t (v TEXT)"],
  async fetch(request, cell) {
    if (request.method === "GET") return Response.json(cell.sql.all("SELECT v FROM t"));
    const queue = %s, add = (v) => queue(() => cell.sql.run("INSERT INTO t VALUES (?)", v));
    const ends = await Promise.allSettled([cell.transactionSync(async () => { await add("inside"); throw new Error("invalid"); }), add("outside")]);
    return Response.json(ends.map((end) => end.status));
  },
};''' % ('async (f) => f()' if CONTROL else 'oneAtATime()')), limits={'cores': 2})
got = [(*c.req('POST', f'/c{i}/')[:2], c.get(f'/c{i}/')) for i in range(5)]
lost = sum(status == 200 and not rows for status, _, rows in got)
verdict(not lost, f'{lost} of 5 writes that were reported as done are gone: {got[0]}')
