#!/usr/bin/env python3
# Twenty fleets are made and deleted. Nothing of them must stay for later leaders to read. CONTROL=1: none is made.
from lib import *
c = Cluster(25100); names = [f'f{i}' for i in range(0 if CONTROL else 20)]
for name in names: c.apply(name)
pmap(lambda name: c.cli('fleet', 'delete', name, '--yes'), names)
until(lambda: not c.objects('meta/fleets/'), 45, 1); left = c.objects('meta/fleets/')
verdict(not left, f'{len(left)} records stay, with {sum(left.values())} bytes')
