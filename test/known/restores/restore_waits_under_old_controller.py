#!/usr/bin/env python3
# history.md: "The restore outlasts lost nodes, a lost leader and the command itself."
# The cluster is started again with fa2ef7c in mid-restore. CONTROL=1 starts it with this checkout.
from rig import *
successor = SLUICE if CONTROL else last_release()[0]
c = Cluster(24630); c.fleet(nodes=1, rollout={'watch': '0s', 'bytesPerSecond': '1MB'}); names = [f'c{i}' for i in range(40)]
pmap(lambda x: c.do(x, log('open'), {'SQL': 'CREATE TABLE padding AS SELECT randomblob(200000)'}), names, 4); T = next_second()
pmap(lambda x: c.do(x, log('later')), names, 4)
left = lambda: sum(c.q(x) != ['open'] for x in names)
c.cli('fleet', 'restore', 'bank', '--at', T, '--yes'); assert left() > 0
c.stop(); c.bin = successor; c.start()
assert until(lambda: all(isinstance(c.q(x), list) for x in names), 60), 'the fleet does not serve'
until(lambda: not left(), 45, 1)
verdict(not left(), f'45 s after the restart, {left()} of {len(names)} cells are not restored')
