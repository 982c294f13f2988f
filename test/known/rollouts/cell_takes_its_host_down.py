#!/usr/bin/env python3
# A cell's handler ends its node together with the supervisor, as when it takes the machine down. The cell must be suspended. CONTROL=1: only the node ends.
from lib import *
c = start(25660, nodes=1, cells=10)
deaths = lambda: sum(e['kind'] == 'recover' for e in c.js('events', 'bank'))
suspended = lambda: 'suspended' in ' '.join(status(c).get('problems', []))
for _ in range(6):
    st, body, _ = c.req('POST', '/u1/fatal' + ('' if CONTROL else f'?cluster={c.dir}/'), timeout=40); say(st, body[:100])
    if until(suspended, 2) or deaths() >= 4: break
assert deaths() >= 2, brief(c)
verdict(suspended(), f'after {deaths()} deaths of its node the cell is {"" if suspended() else "not "}suspended')
