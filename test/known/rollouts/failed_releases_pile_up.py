#!/usr/bin/env python3
# Two programs that never start are deployed in turn, 60 times. The record must keep about 25 releases, as any other does. CONTROL=1: they start.
from lib import *
c = Cluster(25100); c.apply(nodes=1, env={'OUTAGE': TMP + '/absent' if CONTROL else TMP}); apps = prog('v1 fragile'), prog('v2 fragile')
for i in range(60): c.cli('deploy', 'bank', apps[i % 2], '--force', '--wait=false')
if CONTROL: assert until(lambda: (s := status(c))['release'] == 60 and s['done'], 60)
c.cli('deploy', 'bank', apps[0], '--force', '--wait=false'); assert until(lambda: status(c)['release'] == 61, 20)
body = c.s3('GET', 'meta/fleets/bank')[1]; kept = body.count(b'"number"'); assert kept
verdict(kept <= 30, f'the record keeps {kept} releases, in {len(body)} bytes')
