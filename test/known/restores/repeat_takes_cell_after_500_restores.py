#!/usr/bin/env python3
# history.md: running a finished restore again changes nothing, "That includes the cells which another restore ... has taken since."
# The fleet is restored to T. A script gives 500 cells back with `cell restore --at`, one by one, and they get good writes. The fleet's restore is retried. CONTROL=1: 20 cells.
from rig import *
c = Cluster(24630); c.fleet(nodes=1); names = [f'c{i}' for i in range(20 if CONTROL else 505)]
pmap(lambda x: c.do(x, log('open')), names, 4); T = next_second(); time.sleep(1)
pmap(lambda x: c.do(x, log('later')), names, 4); U = next_second(); time.sleep(1)
job = ('fleet', 'restore', 'bank', '--at', T, '--yes', '--wait'); c.cli(*job); next_second()
pmap(lambda x: c.cli('cell', 'restore', 'bank', x, '--at', U), names, 4); say('given back')
pmap(lambda x: c.do(x, log('good')), names, 4); assert all(c.q(x) == ['open', 'later', 'good'] for x in names); next_second()
say(told(c.cli(*job, ok=False)))
lost = {x: got for x in names if (got := c.q(x)) != ['open', 'later', 'good']}
verdict(not lost, f'{len(lost)} given-back cells were taken by the repeat, with their good writes: {lost}')
