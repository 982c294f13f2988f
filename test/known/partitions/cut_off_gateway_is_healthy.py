#!/usr/bin/env python3
# One of two gateways loses its route to the controllers and hosts, and still reaches the store and its clients.
# While its requests fail, the status must not be Healthy. CONTROL=1 cuts nothing.
from netrig import *
N = 40; c = Net(); c.fleet(nodes=2); rows, stop = [], False
def one(i): rows.append(c.req('POST', f'/c{i % N}/op?id=o{i}&kind=add&n=1', gw=c.gws[i % 2])[0])
def client():
    for i in range(10000):
        if stop: return
        threading.Thread(target=one, args=(i,), daemon=True).start(); time.sleep(1 / 8)
threading.Thread(target=client, daemon=True).start(); time.sleep(3)
c.cut([] if CONTROL else [p for m in c.ctls + c.hosts for p in ((c.gws[0], m), (m, c.gws[0]))], 'reject'); time.sleep(35); seen = []
for _ in range(10): seen.append(c.js('status', 'bank')['health']); time.sleep(1)
stop = True; bad = sum(status != 200 for status in rows)
verdict(not bad or 'Healthy' not in seen, f'{bad} of {len(rows)} requests failed, and the health was {dict(collections.Counter(seen))}')
