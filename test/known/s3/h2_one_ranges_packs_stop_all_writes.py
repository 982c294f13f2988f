#!/usr/bin/env python3
# While the store fails every write of one range's packs, writes to other ranges of the node go on. CONTROL=1 leaves the fault out.
from s3rig import *
c = Cluster(27820, '--hosts', '1'); c.fleet(nodes={'min': 1, 'max': 1}, limits={'memory': '256MiB'})
assert c.put('a', 1, b'x')[0] == 200; c.cli('deploy', 'bank', APP, '--wait'); time.sleep(3)
[prefix] = {k.rsplit('/', 1)[0] + '/' for k in c.objects('data/') if '/packs/' in k}
for i in range(24):
    assert c.put(f'c{i}', 0, b'cell-%d-mark' % i)[0] == 200
c.cli('deploy', 'bank', APP, '--wait'); time.sleep(3); there = b''.join(c.s3('GET', k)[1] for k in c.objects(prefix))
others = [f'c{i}' for i in range(24) if b'cell-%d-mark' % i not in there][:20]; assert len(others) == 20
if not CONTROL: assert c.s3('PUT', '/_sluice/faults', body=json.dumps(dict(prefix=prefix, errorRate=1)).encode())[0] == 200
c.put('a', 1, b'y'); got, end = collections.Counter(), time.time() + 200
for i in range(600):
    got[c.put(others[i % len(others)], 1, os.urandom(400_000))[0]] += 1; time.sleep(.02)
    if sum(got.values()) - got[200] > 3 or time.time() > end: break
small = collections.Counter(pmap(lambda i: c.put(others[i], 2, b'x')[0], range(20), 20))
verdict(small[200] >= 18 and sum(got.values()) - got[200] <= 3, f'large writes got {dict(got)}, and then small writes to 20 cells got {dict(small)}')
