#!/usr/bin/env python3
# The store's clock is 13 hours behind (N36). A preview whose history is due by the hosts' clocks should still sleep. CONTROL=1: the store's clock agrees.
from netrig import *
from clocks import Clocks
c = Net(hosts=2); K = Clocks(c); c.fleet(nodes=1, env={'VER': 'v'}, history='1h', previews={'idle': '2s'}); c.cli('preview', 'create', 'bank', 'pr', APP, '--wait', '--ttl', '30d')
awake = lambda: [n for _, _, n in c.nodes() if n.startswith('pr')]
for i in range(2): assert c.req('POST', '/c/op?id=p&kind=put&n=1', os.urandom(2000), fleet='pr.bank')[0] == 200; say('asleep', until(lambda: not awake(), 30))
[K.set(m, 13 * 3600) for m in c.machines if CONTROL or m != 'store']; seen = []
for _ in range(22): time.sleep(5); seen.append(awake())
say(seen); verdict(not any(seen[-3:]), "awake" if any(seen[-3:]) else 'asleep')
