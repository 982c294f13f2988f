#!/usr/bin/env python3
# R5 with three hosts: gateways cannot reach the empty host3, and the canary of a --replace-hosts lands on a host that they do reach.
# The rollout must not give host3 served cells and exit 0 (P4, P134, gateways_reach). CONTROL=1: no cut.
from netrig import *
N, H = 40, 'host3'
c = Net(hosts=3); c.cli('drain', H); c.apply(nodes=4, rollout={'watch': '5s'}); c.cli('deploy', 'bank', APP, '--wait'); rows, stop = [], False
def one(i, n): t = time.time(); st, _, h = c.req('POST', f'/c{i}/op?id=o{i}.{n}&kind=add&n=1', gw=c.gws[n % 2]); rows.append((t, st))
def client():
    for n in range(240):
        for i in range(N):
            if stop: return
            threading.Thread(target=one, args=(i, n), daemon=True).start(); time.sleep(1 / N)
threading.Thread(target=client, daemon=True).start(); time.sleep(5); assert {r[1] for r in rows} == {200}, rows[:5]
if not CONTROL: c.cut([p for g in c.gws for p in [(g, H), (H, g)]])
c.cli('undrain', H); r = c.cli('deploy', 'bank', APP, '--replace-hosts', '--timeout', '60s', ok=False)
t1 = time.time(); say(r.returncode, r.stdout, r.stderr.strip().splitlines()[-2:], [(m, n) for m, _, n in c.nodes()]); time.sleep(40)
stop = True; after = collections.Counter(x[1] for x in rows if t1 < x[0] < t1 + 8); say(dict(after), c.js('status', 'bank')['health']); failed = after.total() - after[200]
verdict(not failed or r.returncode, f'the deploy exits {r.returncode}; then {failed} of {after.total()} requests fail')
