#!/usr/bin/env python3
# "`--at` undoes a letter's sending only together with its arrival", and "running a cancelled one again takes the rest of its cells".
# Payers pay payees by mail after T, and then all traffic stops. The restore to T is cancelled and run again, as the manual advises. CONTROL=1: no cancel.
from rig import *
c = Cluster(24230); c.fleet(); N = 150; cells = [f'{k}{i}' for i in range(N) for k in ('payer', 'payee')]
pmap(lambda x: c.do(x, {'SQL': 'CREATE TABLE pad AS SELECT randomblob(100000)'}), cells, 8); T = next_second()
pmap(lambda i: c.do(f'payer{i}', log('paid'), mail(f'payee{i}', log('got'))), range(N), 8); time.sleep(2)
count = lambda kind: sum(pmap(lambda i: len(c.q(f'{kind}{i}')), range(N), 8)); assert count('payer') == count('payee') == N
restore = 'fleet', 'restore', 'bank', '--at', T, '--yes'
if not CONTROL:
    c.apply(rollout={'watch': '0s', 'bytesPerSecond': '4MB'}); c.cli(*restore)  # slow enough to be cancelled half way
    until(lambda: c.js('fleet', 'restores', 'bank')[0].get('restored', 0) > N * .7, 60); say('cancel:', told(c.cli('fleet', 'restore', 'bank', '--cancel'))[:200])
    c.apply(); time.sleep(4)
r = c.cli(*restore, '--wait'); say('restore: exit 0,', r.stdout); time.sleep(4); paid, got = count('payer'), count('payee')
verdict(paid == got == 0, f'all {2 * N} cells have gone back to T, before any payment: {paid} payers have paid, and {got} payees have been paid')
