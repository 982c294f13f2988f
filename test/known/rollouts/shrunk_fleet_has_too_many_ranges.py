#!/usr/bin/env python3
# A fleet that was created with 1,024 nodes and runs on two rolls out under light traffic with no failed request, and gives up no node.
from lib import *
c = Cluster(25320); c.apply(nodes=2 if CONTROL else 1024); c.apply(nodes=2, limits={'cores': 2}); c.n = 500
r = c.cli('deploy', 'bank', prog('v1'), '--timeout', '115s', ok=False)
if r.returncode: verdict(False, 'the first deploy had not ended after 115 s')
t = Traffic(c, 'POST', 'write', 6, .05); time.sleep(2)
r = c.cli('env', 'set', 'bank', 'A=1', '--timeout', '90s', ok=False); time.sleep(2); t.on = False
lost = [e for e in c.js('events', 'bank') if e['kind'] == 'lost']; failed = sum(n for s, n in t.seen.items() if s != 200)
verdict(not failed and not lost and not r.returncode, f'the rollout exits {r.returncode}, {failed} requests failed, and {len(lost)} nodes were given up, with no fault')
