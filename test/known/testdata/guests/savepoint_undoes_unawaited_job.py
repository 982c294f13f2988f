#!/usr/bin/env python3
"""A handler queues a write and awaits nothing of it. A transactionSync flushes the queue, and then fails. CONTROL=1 flushes it before."""
from rig import *
c = Cluster(18100, '--hosts', '1'); c.fleet(tsapp('''
export default {
  migrations: ["CREATE TABLE t (v TEXT)"],
  async fetch(request, cell) {
    if (request.method === "GET") return Response.json(cell.sql.all("SELECT v FROM t"));
    const jobs = [() => cell.sql.run("INSERT INTO t VALUES ('outside')")], flush = () => jobs.shift()?.();
    %s
    await Promise.allSettled([cell.transactionSync(async () => { flush(); throw new Error("invalid"); })]);
    return new Response();
  },
};''' % ('flush();' if CONTROL else '')), limits={'cores': 2})
status, rows = c.req('POST', '/a/')[0], c.get('/a/')
verdict(status != 200 or bool(rows), f'the request got {status}, and the cell has {rows}')
