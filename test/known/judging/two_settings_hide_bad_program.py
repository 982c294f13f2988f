#!/usr/bin/env python3
# A bad program is deployed with --rollback-on-failure (2). A harmless setting reaches every cell (3), and another is at its canary (4) when, still in the
# program's last minute, every write begins to fail. The program must be rolled back (P138, P157). CONTROL=1: release 3 is left out.
from lib import *
c = start(25630, nodes=2, rollout={'watch': '3s', 'rehearse': '0s'}); reads = Traffic(c, threads=4); time.sleep(2)
c.cli('deploy', 'bank', prog('v2 badwrites'), '--rollback-on-failure', '--timeout', '90s'); t0 = time.time()
if not CONTROL: c.cli('env', 'set', 'bank', 'A=1', '--timeout', '40s')
c.cli('env', 'set', 'bank', 'B=1'); time.sleep(1.5); say(brief(c)); t = Traffic(c, 'POST', 'write', threads=4)
say('the fault begins %.0f s after the deploy' % (time.time() - t0))
until(lambda: c.req('GET', '/u1/who')[1].startswith(b'v1') and status(c)['done'], int(os.environ.get('WAIT', 75)), 1); w = spread(c); say(brief(c), dict(w), dict(t.seen))
say(c.cli('rollout', 'history', 'bank').stdout); say(c.cli('status', 'bank').stdout)
verdict(w['v1'] == 200, f'{time.time() - t0:.0f} s after the deploy, {200 - w["v1"]} of 200 cells run the bad program')
