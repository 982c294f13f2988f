#!/usr/bin/env python3
# A lease is put back from a copy that was made before its last pack, for which its node has trimmed its log. The cell must not answer without that pack's writes.
# The app is built from fa2ef7c, or with CONTROL=1 from this checkout.
import rig
from roles import *
if os.environ.get('CONTROL') != '1':
    old = TMP + '/old'; os.makedirs(old); subprocess.run(f'git archive fa2ef7c | tar -x -C {old}', shell=True, check=True)
    os.chdir(old); rig.CHECKOUT = old; rig.APP = gobuild('old-app', APP_SOURCE); os.chdir(CHECKOUT)
c = Roles(26230, hosts=1); c.fleet(nodes=1, limits={'memory': '256MiB'}); assert c.put('a', 1, b'first')[0] == 200
copies = {k: c.s3('GET', k)[1] for k in c.objects('data/') if '/leases/' in k}; [node] = c.nodes()
assert c.put('a', 1, b'second')[0] == 200
for i in range(30): assert c.put('b', i, os.urandom(900_000))[0] == 200  # so much that the node packs all its ranges
assert until(lambda: any('/packs/' in k for k in c.objects('data/')), 30); time.sleep(5)
c.end('controller-1', 'controller-2', 'gateway-1'); c.signal(node['pid'], signal.SIGKILL)
assert {c.s3('PUT', k, body=b)[0] for k, b in copies.items()} == {200}
c.begin('controller-1', 'controller-2', 'gateway-1')
got = until(lambda: (r := c.get('/a/blob?a=1'))[0] in (200, 404) and r, 30)
verdict(not got or got[1] == b'second', f'the cell answered {got}' if got else 'the cell is refused')
