#!/usr/bin/env python3
# H5 with three store processes. After a reboot, one starts without its disk, and one controller has a new directory. Restarted on the right data, the store must serve.
# CONTROL=1: all three start without their disks, which is the case that was fixed.
from roles import *
c = Roles(21220, stores=3); c.fleet(nodes=2); cells = [f'c{i}' for i in range(20)]; [c.do(k, log('x')) for k in cells]; time.sleep(2)
def has(i, key): c.ctx['store']['endpoints'] = [f'http://127.0.0.1:{c.port + 2 + i}']; return c.s3('GET', key)[0] == 200
gone = ['store-1', 'store-2', 'store-3'] if CONTROL else [f'store-{i}' for i in (1, 2, 3) if not has(i, 'meta/fleets/bank')][-1:]
say('the machines reboot; without a disk:', gone); c.stop(); shutil.rmtree(c.dir + '/controller-2')
for n in gone: os.rename(f'{c.dir}/{n}', f'{c.dir}/{n}.right')
c.begin(*[n for n in c.args if n != 'controller-1']); time.sleep(float(os.environ.get('GAP', 10))); c.begin('controller-1'); time.sleep(5); say('controller-1:', c.log('controller-1').splitlines()[-1][:200])
served = lambda: sum(pmap(lambda k: c.get(f'/{k}/q?sql=SELECT+v+FROM+log', 3) == (200, b'["x"]\n'), cells, 20))
say('the disk is mounted, and everything is restarted'); c.stop()
for n in gone: shutil.rmtree(f'{c.dir}/{n}'); os.rename(f'{c.dir}/{n}.right', f'{c.dir}/{n}')
c.begin(*c.args); ok = until(lambda: served() == len(cells), 30); [say(n, c.log(n).splitlines()[-1][:500]) for n in ('controller-1', 'controller-2', gone[0])]
verdict(ok, f'{served()} of {len(cells)} cells are served on the right data')
