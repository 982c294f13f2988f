#!/usr/bin/env python3
# "A fleet without feed.url drops its entries. So does every preview." No consumer is away, so Emit has no reason to fail.
# 32 clients each emit 300 kB into one cell, thrice. PACE=0.2 has one client send those, that many seconds apart. CONTROL=1 sends 24, a second apart.
from rig import *
c = Cluster(hosts=1); c.fleet(app(), nodes=1); c.show('preview', 'create', 'bank', 'pr1', app(), '--wait')
name = next(n['fleet'] for n in c.js('ps') if n['role'] == 'node' and n['fleet'] != 'bank'); c.post('/a/add?id=a', fleet=name)
PACE = 1 if CONTROL else float(os.environ.get('PACE', 0))
def emit(_): time.sleep(PACE); status, body, _ = c.req('POST', '/a/emit?n=300000', fleet=name); return status, body.decode().strip()
seen = collections.Counter(pmap(emit, range(24 if CONTROL else 96), 1 if PACE else 32))
verdict(set(seen) == {(200, '')}, f'answers of a preview, which drops its entries: {dict(seen)}')
