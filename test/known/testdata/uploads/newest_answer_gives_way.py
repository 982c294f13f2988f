#!/usr/bin/env python3
# P51: a cell that is deleted or restored "keeps its newest 2 MiB of answers". Here earlier uploads' answers are kept in their place. CONTROL=1 makes those uploads small.
from rig import *
c = Cluster(18410); c.fleet(nodes=1); body = bytes(10 if os.environ.get('CONTROL') else 300_000); got = {}
for how in 'delete', 'restore':
    c.req('POST', f'/{how}/w'); time.sleep(3); at = time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime()); time.sleep(3)
    for i in range(21): assert c.req('POST', f'/{how}/w?n=100000', body, {'Idempotency-Key': f'old{i}'})[0] == 200
    time.sleep(2); newest = lambda: c.req('POST', f'/{how}/w?n=100000', b'x', {'Idempotency-Key': 'new'}); first = newest()
    c.cli('cell', how, 'bank', how, *(['--yes'] if how == 'delete' else ['--at', at])); r = newest(); got[how] = r[0], r[1] == first[1]
verdict(all(same for _, same in got.values()), f'the repeat of the newest write (status, is the first answer): {got}')
