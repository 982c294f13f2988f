#!/usr/bin/env python3
""""The command must have the leader's version", and "any controller will do". The leader has 0.5.0, and the context names only a standby, which still has 0.4.0.
The new command must work. CONTROL=1: the standby has 0.5.0."""
from roles import *
c = Cluster(hosts=1); c.fleet(app(), nodes=1)
standby = 'ctl1' if c.leader() == 'ctl0' else 'ctl0'; c.restart(standby, not CONTROL); time.sleep(2)
json.dump(c.ctx | {'admin': [f'127.0.0.1:{c.base + 12 + int(standby[-1])}']}, open(c.dir + '/context.json', 'w'))
new, old = (c.show('env', 'set', 'bank', 'A=1', old=o) for o in (False, True))
verdict(not new.returncode, f'the new command: {told(new)}; the old one: exit {old.returncode}')
