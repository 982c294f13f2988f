#!/usr/bin/env python3
# The store is slow but has no queue. A node is killed. Its cells' requests must be held and answered. CONTROL=1: the store is not slowed.
# HOW=jitter: each request waits 0 to SECS (1.2) s. HOW=puts: each PUT waits SECS (0.5) s. MAX: nodes.max, which decides the number of ranges.
import os; os.environ['PROXY'] = '1'
from netrig import *
env = os.environ.get; HOW, MAX, N = env('HOW', 'puts'), int(env('MAX', 16)), int(env('N', 1500))
c = Net(hosts=2, tls=False); c.fleet(nodes={'min': 1, 'max': MAX} if MAX > 1 else 1); say(sum('/leases/' in k for k in c.objects('data/')), 'leases')
def add(i): return c.req('POST', f'/c{i}/op?id=a&kind=add&n=1')[0]
assert set(pmap(add, range(N), 32)) == {200}
if not CONTROL: c.rules(dict(Op='put', Key='', Do='slow', Secs=float(env('SECS', .5))) if HOW == 'puts' else dict(Op='any', Key='', Do='slow', P=1, Secs=float(env('SECS', 1.2))))
time.sleep(3); say('before the kill', collections.Counter(pmap(add, range(N), 300)), [n for _, _, n in c.nodes()])
[c.signal(p, 9) for _, p, _ in c.nodes()]; t0 = time.time()
def get(i): st, b, _ = c.req('GET', f'/c{i}/state'); return st, time.time() - t0
first = pmap(get, range(100), 100); say('requests sent at the kill', collections.Counter(s for s, _ in first), 'last at %.0f s' % max(t for _, t in first))
left = [i for i, (s, _) in enumerate(first) if s != 200]
while left and time.time() - t0 < int(env('FOR', 40)): left = [i for i, (s, _) in zip(left, pmap(get, left, 100)) if s != 200]; say(len(left), 'of 100 cells are still unserved after %.0f s' % (time.time() - t0))
say(c.cli('events', 'bank').stdout[-600:])
bad = sum(s != 200 for s, _ in first); verdict(not bad, f'{bad} of 100 held requests failed; {len(left)} cells unserved after {time.time() - t0:.0f} s')
