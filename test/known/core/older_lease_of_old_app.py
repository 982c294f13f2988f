#!/usr/bin/env python3
# A lease is put back from a copy that was made before the last rollout, and the later writes are only in a lost node's log. The cell must not answer without them.
# The app is built from fa2ef7c, or with CONTROL=1 from this checkout.
import rig
from roles import *
if os.environ.get('CONTROL') != '1':
    old = TMP + '/old'; os.makedirs(old); subprocess.run(f'git archive fa2ef7c | tar -x -C {old}', shell=True, check=True)
    os.chdir(old); rig.CHECKOUT = old; rig.APP = gobuild('old-app', APP_SOURCE); os.chdir(CHECKOUT)
c = Roles(26190, hosts=1); c.fleet(nodes=1); assert c.put('a', 1, b'first')[0] == 200
copies = {k: c.s3('GET', k)[1] for k in c.objects('data/') if '/leases/' in k}; [first] = c.nodes()
c.cli('env', 'set', 'bank', 'A=1'); assert until(lambda: [n['pid'] for n in c.nodes()] != [first['pid']] and not c.mine(first['pid']), 60)
assert c.put('a', 1, b'second')[0] == 200; [second] = c.nodes()
c.end('controller-1', 'controller-2', 'gateway-1'); c.signal(second['pid'], signal.SIGKILL)
assert {c.s3('PUT', k, body=b)[0] for k, b in copies.items()} == {200}
c.begin('controller-1', 'controller-2', 'gateway-1')
got = until(lambda: (r := c.get('/a/blob?a=1'))[0] in (200, 404) and r, 30)
verdict(not got or got[1] == b'second', f'the cell answered {got}' if got else 'the cell is refused')
