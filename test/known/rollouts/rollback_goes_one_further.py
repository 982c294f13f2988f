#!/usr/bin/env python3
# Sound v2 (--rollback-on-failure). In its last minute v3 is deployed, and writes rows that older programs cannot read. The operator rolls back to v2
# and restores, as docs/rollouts.md says. The fleet must end on v2. CONTROL=1: v2 has served its minute before v3 is deployed.
from lib import *
c = start(25100, flags=('--hosts', '3'), nodes=4, rollout={'watch': '1s'}); t = Traffic(c, 'POST', 'write'); time.sleep(4)
c.cli('deploy', 'bank', prog('v2'), '--rollback-on-failure', '--wait'); time.sleep(65 * CONTROL)
c.apply(nodes=4, rollout={'watch': '1s', 'stages': [{'percent': 40, 'manual': True}]})
c.cli('deploy', 'bank', prog('v3 poisons')); assert until(lambda: waits(status(c)), 60); time.sleep(3)
say(c.cli('rollback', 'bank', '--wait', ok=False).stdout); time.sleep(20); say(brief(c))
c.cli('fleet', 'restore', 'bank', '--before-release', 3, '--yes'); time.sleep(8)
for e in c.js('events', 'bank'):
    if e['kind'] in ('verdict', 'release'): say(' ', e['message'][:200])
on = dict(spread(c)); r = c.cli('deploy', 'bank', prog('v2'), ok=False); say('deploy of v2:', r.returncode, r.stderr[:200])
verdict(on == {'v2': 200}, f'after `rollback` and the restore the cells run {on}')
