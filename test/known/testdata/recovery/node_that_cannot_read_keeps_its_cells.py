#!/usr/bin/env python3
# More data than disk. host1's reads of packs go unanswered, and users ask for random cells. on-call.md: its cells go to another host after about 40 s.
# CONTROL=1 leaves the fault out.
from fleetrig import *
N, SECS = 160, int(env('SECS', 110))
c = Net(hosts=4, tls=False); c.fleet(nodes=4, limits={'cores': 2, 'disk': '4MiB'}); fill(c, N, 400)
for i in range(2): c.cli('env', 'set', 'bank', f'Y={i}', '--wait'); time.sleep(3)  # That puts the data in packs.
node = next(n['name'] for n in holders(status(c)) if n['host'] == 'host1'); log = []
[i for i in range(N) if c.req('GET', f'/c{i}/count')[2]['Sluice-Node'] == node]
def read(cells):
    while True: t = time.time(); log.append((t, c.req('GET', f'/c{random.choice(cells)}/scan', timeout=5)[0])); time.sleep(.3)
t = time.time(); CONTROL or hide_packs(c, 'host1')
[threading.Thread(target=read, args=(range(N),), daemon=True).start() for _ in range(int(env('USERS', 10)))]
while (there := 'host1' in spread(s := status(c))) and time.time() < t + SECS: say(s['health'], s.get('problems')); time.sleep(8)
if CONTROL: verdict(all(k == 200 for _, k in log), 'no fault')
assert any(k != 200 for _, k in log), 'the fault did nothing'
show(events(c, t)); verdict(not there, f'after {time.time() - t:.0f} s host1 has {"its" if there else "no"} cells; {sum(k != 200 for _, k in log)} of {len(log)} requests failed')
