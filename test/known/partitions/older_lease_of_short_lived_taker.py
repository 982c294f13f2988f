#!/usr/bin/env python3
# A node takes a lost one's leases, saves a write, and dies before the lost one's record says that they were taken. Then the leases are put
# back from a copy of before the loss. The cell must not answer without the write. CONTROL=1: the taker has the time to record them.
import os; os.environ['PROXY'] = '1'
from netrig import *
c = Net(hosts=1, tls=False); c.fleet(nodes={'min': 1, 'max': 1})
def add(id): return c.req('POST', f'/a/op?id={id}&kind=add&n=1')[0]
def state(): st, body, _ = c.req('GET', '/a/state', timeout=5); return st == 200 and body
assert add('first') == 200; [(_, pid, lost)] = c.nodes()
copies = {k: c.s3('GET', k)[1] for k in c.objects('data/') if '/leases/' in k}; [record] = [k for k in c.objects('data/') if k.endswith('/nodes/' + lost)]
# The fence's writes of the record pass. One that adds the leases is longer, and fails, which holds the moment open.
if not CONTROL: c.rules(dict(Op='put', Key=f'/nodes/{lost}$', Min=len(c.s3('GET', record)[1]) + 60, Do='503 SlowDown'))
c.signal(pid, 9); assert add('second') == 200; want = state(); time.sleep(3 * CONTROL)
for m in c.ctls + c.gws: c.kill(m, away=4)
[c.signal(p, 9) for _, p, _ in c.nodes()]; time.sleep(.5); c.rules()
assert {c.s3('PUT', k, body=b)[0] for k, b in copies.items()} == {200}
got = until(state, 35)
verdict(not got or got == want, f'the cell answered {got}, and had been {want}' if got else 'the cell is refused')
