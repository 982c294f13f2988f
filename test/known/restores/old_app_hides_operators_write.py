#!/usr/bin/env python3
# history.md: --before-release N undoes "what release N's code or migrations did to a cell's data".
# An app of fa2ef7c has a request that writes nothing, in the same second as an operator's repair. CONTROL=1 builds the app from this checkout.
from rig import *
c = Cluster(24630); c.fleet(app=APP if CONTROL else last_release()[1], nodes=1); names = [f'c{i}' for i in range(5)]
for x in names: c.do(x, log('open'))
c.cli('env', 'set', 'bank', 'ROUND=2', '--wait')
for x in names: next_second(); c.do(x, headers={'Idempotency-Key': 'look'}); c.cli('cell', 'exec', 'bank', x, "INSERT INTO log VALUES ('repair')")
c.cli('deploy', 'bank', APP, '--wait'); c.cli('fleet', 'restore', 'bank', '--before-release', 2, '--yes', '--wait')
lost = [x for x in names if c.q(x) != ['open', 'repair']]
verdict(not lost, f'the release wrote nothing, and its restore took the repairs of {len(lost)} of {len(names)} cells')
