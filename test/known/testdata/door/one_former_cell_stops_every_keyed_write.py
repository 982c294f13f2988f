#!/usr/bin/env python3
"""A fleet has got its first routes. Each keyed write then asks the one former cell, `rooms`, which never existed. Prints throughput, then pauses that cell's node."""
from rig import *
NEW = [{'path': '/rooms/{id}/*', 'cell': 'room.{id}'}]
c = Cluster('--hosts', '2'); c.apply(nodes=4, **({'routes': NEW} if CONTROL else {})); c.cli('deploy', 'pad', app(), '--wait')
c.apply('pad', '--accept', 'all', '--wait', nodes=4, routes=NEW)
def write(i, **kw):
    t = time.time(); st, body, h = c.req('POST', f'/rooms/r{i}/notes?quiet&add=x', b'', {'Idempotency-Key': os.urandom(8).hex()}, **kw); return st, time.time() - t, h.get('Sluice-Node'), body
write(0)
for n in (16, 400):
    t = time.time(); r = pmap(write, range(3000), n); say(n, 'at once:', int(3000 / (time.time() - t)), 'a second', collections.Counter((x[0], x[3][:80] if x[0] != 200 else '') for x in r))
node = {i: r[i][2] for i in range(40)}
say(c.cli('cell', 'list', 'pad').stdout.count('rooms'))
bad = 0
for p in c.nodes():
    others = [i for i in node if node[i] != p['name']]
    c.signal(p['pid'], signal.SIGSTOP); r = pmap(lambda i: write(i, timeout=1.2), others, 40); c.signal(p['pid'], signal.SIGCONT)
    late = sum(x[0] != 200 for x in r); say(p['name'], 'paused:', late, 'of', len(r), 'writes to other nodes hang'); bad += late == len(r); time.sleep(3)
verdict(not bad, 'one node stopped every keyed write' if bad else 'no node stopped the others')
