#!/usr/bin/env python3
# v2 gets 40% of the cells of two nodes, and writes rows that v1 cannot read. The rollback hands them all back to the node that
# they came from, where their writes fail. It must get a verdict. CONTROL=1: v2 gets 60%, so the rollback starts a node.
from lib import *
c = start(25100, flags=('--hosts', '2'), nodes=2, rollout={'watch': '1s', 'stages': [{'percent': 60 if CONTROL else 40, 'manual': True}]})
t = Traffic(c, 'POST', 'write'); time.sleep(4)
c.cli('deploy', 'bank', prog('v2 poisons')); assert until(lambda: waits(status(c)), 40)
say(dict(spread(c, 'POST', 'write'))); c.cli('rollback', 'bank', '--wait', ok=False)
judged = until(lambda: status(c).get('verdict'), 65, 1)
verdict(judged, f'writes get {dict(spread(c, "POST", "write"))}; {brief(c)}')
