#!/usr/bin/env python3
# A bad program (2) has --rollback-on-failure. In its last minute another program (3) fails at its canary, and is rolled back. Then every write begins to fail,
# still within that minute. The first program must be rolled back too. CONTROL=1: release 3 is left out.
from lib import *
c = start(25640, nodes=2, rollout={'watch': '3s', 'rehearse': '0s'}); reads = Traffic(c, threads=4); time.sleep(2)
c.cli('deploy', 'bank', prog('v2 badwrites'), '--rollback-on-failure', '--timeout', '90s'); t0 = time.time()
if not CONTROL: assert c.cli('deploy', 'bank', prog('v3 badreads'), '--rollback-on-failure', '--timeout', '40s', ok=False).returncode
writes = Traffic(c, 'POST', 'write', threads=4); say('the fault begins %.0f s after the deploy:' % (time.time() - t0), brief(c))
until(lambda: c.req('GET', '/u1/who')[1].startswith(b'v1') and status(c)['done'], 65, 1); w = spread(c); say(brief(c))
verdict(w['v1'] == c.n, f'{c.n - w["v1"]} of {c.n} cells run the bad program')
