#!/usr/bin/env python3
# A cell takes a write with the key note-1, and purges itself. Its next life gets another write, with another body, under that key. That must get 422 or run: 409 says that it took effect.
# CONTROL=1 deletes the cell instead.
from netrig import *
c = Net(hosts=2, tls=False); c.apply(nodes=1); c.cli('deploy', 'bank', gobuild('prog'), '--wait')
def post(key, **op): return c.req('POST', '/alice/p', json.dumps(dict(N=200, Ops=[op])), {'Idempotency-Key': key} if key else {})
assert post('note-1', K='log', ID='old')[0] == 200 and post('', K='delete' if CONTROL else 'purge', ID='d')[1] == b'{}'
r = post('note-1', K='log', ID='new'); ran = b'new' in c.req('GET', '/alice/log')[1]
verdict(r[0] == 422 or ran, f'a different request, which {"ran" if ran else "never ran"}, got {r[0]}: {r[2].get("Sluice-Error")}')
