#!/usr/bin/env python3
# The store loses the object that has a purged cell's keys, and the cell then moves. A repeat within its ten minutes must not run.
from roles import *
CONTROL = os.environ.get('CONTROL') == '1'  # It leaves the object alone.
c = Roles(26090, hosts=1); c.fleet(nodes=1)
send = lambda: c.req('POST', '/a/op?id=a', headers={'Idempotency-Key': 'pay'})[0]
assert send() == 200
c.cli('cell', 'delete', 'bank', 'a', '--purge', '--yes', '--wait')
[key] = [k for k in c.objects('data/') if 'purged-keys' in k]
if not CONTROL: c.s3('DELETE', key)
c.cli('env', 'set', 'bank', 'A=1', '--wait')
again = send()
verdict(again != 200, f'the repeat got {again}')
