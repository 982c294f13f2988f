#!/usr/bin/env python3
# More data than disk. host1's reads of packs go unanswered, so its node saves but cannot read, and the status says so.
# A rollout must wait meanwhile, and must not give that host's new node any cells. CONTROL=1 leaves the fault out.
from fleetrig import *
N = 160
c = Net(hosts=4, tls=False); c.fleet(nodes=4, limits={'cores': 2, 'disk': '4MiB'}); fill(c, N, 400); time.sleep(25); log = []
def read():
    while True: t = time.time(); log.append((t, c.req('GET', f'/c{random.randrange(N)}/scan', timeout=3)[0])); time.sleep(.3)
[threading.Thread(target=read, daemon=True).start() for _ in range(10)]
unread = lambda: 'cannot read' in str(status(c).get('problems'))
if not CONTROL: hide_packs(c, 'host1'); assert until(unread, 60), (show(events(c)), status(c), collections.Counter(k for _, k in log[-200:]))
t = time.time(); c.cli('env', 'set', 'bank', 'X=1'); last = 0
for _ in range(int(env('SECS', 50))):
    if unread(): last = time.time()
    time.sleep(1)
es = events(c, t); show(es); s = status(c); say(s['phase'], s['health'], s.get('reason'), s.get('problems'))
first_loss = min([e['t'] for e in es if 'gave up' in e['message']], default=last)
early = [e for e in es if 'rollout moves' in e['message'] and e['t'] < first_loss]
verdict(not early, f'{len(early)} steps of the rollout while a node could not read its cells; {sum(k != 200 for at, k in log if at > t)} requests failed')
