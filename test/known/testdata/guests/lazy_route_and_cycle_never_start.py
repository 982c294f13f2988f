#!/usr/bin/env python3
"""SERVE14's cycle with an await, in an app that also has one import() of a route, which is never even called. CONTROL=1 has no import()."""
from rig import *
app = tsapp('import { a } from "./a.js"; export default { fetch: async (r) => new Response(%sa()) };' % ('' if CONTROL else 'r.method === "PUT" ? (await import("./report.js")).report() : '), {
    'src/report.js': 'import { a } from "./a.js"; export const report = () => a();',
    'src/a.js': 'import "./config.js"; import { b } from "./b.js"; export const a = () => b();',
    'src/b.js': 'import { a } from "./a.js"; export const b = () => typeof a;',
    'src/config.js': 'globalThis.config = await Promise.resolve(1);'})
shutil.copy(app + '/src/index.ts', app + '/src/plain.js')
assert nodejs(app, 'import app from "./src/plain.js"; console.log((await app.fetch({ method: "PUT" })).status)') == 200
c = Cluster(18100, '--hosts', '1'); c.apply(limits={'cores': 1}, rollout={'watch': '0s'})
r = c.deploy(app, ok=False)
verdict(r.returncode == 0, 'Node.js runs it. Sluice: ' + r.said.splitlines()[-1])
