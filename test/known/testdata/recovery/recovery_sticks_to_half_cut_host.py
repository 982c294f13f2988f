#!/usr/bin/env python3
# The store has three processes. One host loses its way to one of them, and its node dies. Every other machine reaches all three,
# so the cells must be served again within 90 s. CONTROL=1 cuts the host off from all three.
# A replacement that needs the lost process to start never becomes ready, and does no harm. So there are up to 16 turns, over all hosts and processes.
from fleetrig import *
c = Net(hosts=4, stores=3, tls=False); c.fleet(nodes=4, limits={'cores': 2}); fill(c, 40); took = []
down = lambda: sum(r[0] != 200 for r in pmap(lambda i: c.req('GET', f'/c{i}/count', timeout=3), range(40), 40))
for turn in range(16):
    used = sorted({m for m, _, _ in c.nodes()}); host = used[turn % len(used)]
    t, cut = time.time(), c.cut([(host, s) for s in (c.stores if CONTROL else [c.stores[turn % 3]])], env('HOW', 'calls')); c.signal(next(p for m, p, _ in c.nodes() if m == host), 9)
    if not until(lambda: not down(), 90, 1):
        lost, reason = down(), status(c).get('reason'); show(events(c, t)); c.heal(cut); say('served after the cut has ended:', bool(until(lambda: not down(), 60, 1)))
        verdict(False, f'90 s after a node died on {host}, {lost} of 40 cells are not served: {reason}')
    took.append(round(time.time() - t)); c.heal(cut); until(lambda: (s := status(c))['health'] == 'Healthy' and len(holders(s)) == 4, 20)
verdict(True, f'all cells were served again after {took} s')
