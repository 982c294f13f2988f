#!/usr/bin/env python3
# A cell that is written shortly before its move must not be given to a release whose migration fails on that write. App.Check takes 300 ms.
from lib import *
c = start(25300, nodes=1, cells=100, rollout={'watch': '20s', 'rehearse': '0s'})
def write():
    for n in range(20000): c.req('POST', f'/u{n % c.n}/write?id={n}'); c.req('GET', f'/u{n % c.n}/who'); time.sleep(.005)
threading.Thread(target=write, daemon=True).start(); c.cli('deploy', 'bank', prog('v2 unique slowcheck'))
assert until(lambda: 'the canary for another 2s' in status(c).get('reason', ''), 200), brief(c)
old = [i for i in range(c.n) if c.req('GET', f'/u{i}/who')[2]['Sluice-Release'] == '1']
pmap(lambda i: c.req('POST', f'/u{i}/write?id=more'), old, 8)
if not CONTROL: c.req('POST', f'/u{old[len(old) // 2]}/write?id=more')  # two equal notes, which the migration refuses
say('written:', brief(c))
until(lambda: status(c)['done'] or status(c).get('verdict'), 120); time.sleep(2); w = spread(c); say(brief(c), dict(w))
for e in c.js('events', 'bank')[-10:]: say(' ', e.get('time', ''), e['message'][:150])
verdict(w[500] == 0, f'{w[500]} of {c.n} cells moved with a write that was not tried, and answer 500')
