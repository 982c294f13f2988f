#!/usr/bin/env python3
# H5 for a cluster whose store.prefix is "sluice-data/". After a reboot the store starts once without its disk. Restarted on the right data, it must serve.
# CONTROL=1: the prefix is "sluice-prod/".
from roles import *
def prepare(s):
    f = json.load(open(s.dir + '/cluster.json')); f['store']['prefix'] = 'sluice-prod/' if CONTROL else 'sluice-data/'; json.dump(f, open(s.dir + '/cluster.json', 'w'))
c = Roles(21400, prepare=prepare); c.fleet(nodes=1); c.do('a', log('x')); time.sleep(2); disk = c.dir + '/store-1'
say('the machines reboot'); c.stop(); os.rename(disk, disk + '.right'); joined = lambda: sum(c.log(n).count('joined the cluster') for n in ('gateway-1', 'host-1', 'host-2')); before = joined()
c.begin('store-1', 'gateway-1', 'host-1', 'host-2'); assert until(lambda: joined() >= before + 3, 30); c.begin('controller-1', 'controller-2'); time.sleep(4)
for attempt in (1, 2):
    c.end('store-1')
    if attempt == 1: shutil.rmtree(disk); os.rename(disk + '.right', disk)
    seen = len(c.log('store-1')); c.begin('store-1'); served = until(lambda: c.get('/a/q?sql=SELECT+v+FROM+log') == (200, b'["x"]\n'), 25)
    say(f'restart {attempt} on the right data:', 'served' if served else 'not served', [l[:330] for l in c.log('store-1')[seen:].splitlines() if 'refusing' in l][:1])
    if served: break
verdict(served, 'the store on the right data ' + ('serves' if served else 'refuses everybody, as if it had lost writes'))
