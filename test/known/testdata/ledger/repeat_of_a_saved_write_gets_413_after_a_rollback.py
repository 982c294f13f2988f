#!/usr/bin/env python3
# Release 2 raises limits.body, and saves a keyed upload of 2 MiB. It is rolled back, and the client, whose answer was lost, repeats the upload. The status must not say that it had no effect.
# CONTROL=1 has release 1 allow as much.
from netrig import *
c = Net(hosts=2, tls=False); ROLL = {'watch': '0s', 'rehearseWrites': 'never', 'compare': 'report'}; c.fleet(nodes=1, limits={'body': '8MiB' if CONTROL else '1MiB'}, rollout=ROLL); c.apply(nodes=1, limits={'body': '16MiB'}, rollout=ROLL)
assert until(lambda: c.req('GET', '/a/state')[2].get('Sluice-Release') == '2', 60) and until(lambda: c.js('status', 'bank')['done'], 60); body = os.urandom(2 << 20); put = lambda: c.req('POST', '/a/op?id=x&kind=add', body, {'Idempotency-Key': 'upload-1'})
assert put()[0] == 200; c.cli('rollback', 'bank', '--wait'); r = put(); assert json.loads(c.req('GET', '/a/state')[1])['Seq'] == 1
verdict(r[0] in (200, 409, 504), f'the repeat of a saved write got {r[0]}: {r[2].get("Sluice-Error")}; Sluice-Tried: {r[2].get("Sluice-Tried")}')
