#!/usr/bin/env python3
"""hub imports a and b, which both import hub and have a top-level await. A request for b's route comes while hub waits for a.
Node.js has each wait for the whole cycle. CONTROL=1 sends the requests one after the other."""
from rig import *
src = 'export default { fetch: async (r) => Response.json(String((await (r.url.endsWith("hub") ? import("./hub.js") : import("./b.js"))).value)) };'
d = tsapp(src, {'src/plain.js': src,
    'src/hub.js': 'import { value as a } from "./a.js"; import { value as b } from "./b.js"; export const value = a * b;',
    'src/a.js': 'import "./hub.js"; export const value = await new Promise((r) => setTimeout(r, 1000, 2));',
    'src/b.js': 'import "./hub.js"; export const value = await new Promise((r) => setTimeout(r, 10, 10));'})
assert nodejs(d, 'import app from "./src/plain.js"; const p = app.fetch({ url: "hub" }); await new Promise((r) => setTimeout(r, 300)); app.fetch({ url: "b" }); console.log(await (await p).text())') == '20'
c = Cluster(18100, '--hosts', '1'); c.fleet(d, limits={'cores': 1})
def ask(i): time.sleep(.3 * i); return c.req('GET', ['/x/hub', '/y/b'][i], timeout=3)[:2]
got = pmap(ask, [0, 1], 1 if CONTROL else 2); later = ask(0)
verdict(got[0] == later == (200, b'"20"'), f'Node.js answers 20. Sluice: {got[0]}, and later {later}')
