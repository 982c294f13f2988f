#!/usr/bin/env python3
# Sound v2 has --rollback-on-failure. In its last minute v3 gets 40% of the cells, and writes rows that older programs cannot read.
# The rollback hands some of those cells to a node that stayed, and the leader is killed. The fleet must stay on v2. It is a race, and shows in about half of the runs.
# CONTROL=1: v2 has served its minute first.
from lib import *
c = start(25100, flags=('--hosts', '2'), nodes=4, rollout={'watch': '1s'}); t = Traffic(c, 'POST', 'write'); time.sleep(4)
c.cli('deploy', 'bank', prog('v2'), '--rollback-on-failure', '--wait'); time.sleep(65 * CONTROL)
c.apply(nodes=4, rollout={'watch': '1s', 'stages': [{'percent': 40, 'manual': True}]})
c.cli('deploy', 'bank', prog('v3 poisons')); assert until(lambda: waits(status(c)), 40)
say(dict(spread(c, 'POST', 'write'))); c.cli('rollback', 'bank', '--wait', ok=False)
c.signal(next(p['pid'] for p in c.js('ps') if p.get('leader')), 9); time.sleep(6)
until(lambda: status(c)['release'] > 4, 55, 1); time.sleep(2); say(brief(c))
on = dict(spread(c)); verdict(status(c)['release'] == 4, f'after the rollback to v2 the cells run {on}')
