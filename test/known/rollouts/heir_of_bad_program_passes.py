#!/usr/bin/env python3
# v2 and v3 share a fault in writes, which shows in v2's last minute, just after v3 is deployed. Both have --rollback-on-failure.
# The fleet must go back to v1. CONTROL=1: v3 is not deployed.
from lib import *
H = {}; c = start(25100, nodes=2, rollout={'watch': '1s'}); t = Traffic(c, 'POST', 'write', headers=H); time.sleep(4)
c.cli('deploy', 'bank', prog('v2'), '--rollback-on-failure', '--wait'); c.apply(nodes=2, rollout={'watch': '15s'})
if not CONTROL: c.cli('deploy', 'bank', prog('v3'), '--rollback-on-failure')
H['Fail'] = 'v2 v3'; until(lambda: spread(c) == {'v1': 200}, 95, 3); say(brief(c))
for e in c.js('events', 'bank'):
    if e['kind'] in ('verdict', 'release', 'complete'): say(' ', e['message'][:200])
got = collections.Counter(c.req('POST', f'/u{i}/write', headers=H)[0] for i in range(200)); verdict(got == {200: 200}, f'writes get {dict(got)} on {dict(spread(c))}')
