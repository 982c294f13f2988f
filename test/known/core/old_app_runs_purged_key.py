#!/usr/bin/env python3
# A cell is purged, and its fleet then goes back to an app of fa2ef7c. A repeat within its key's ten minutes must not run.
import rig
from roles import *
CONTROL = os.environ.get('CONTROL') == '1'  # It goes to a new app instead.
old = TMP + '/old'; os.makedirs(old); subprocess.run(f'git archive fa2ef7c | tar -x -C {old}', shell=True, check=True)
os.chdir(old); rig.CHECKOUT = old; old_app = gobuild('old-app', APP_SOURCE); os.chdir(CHECKOUT)
c = Roles(26090, hosts=1); c.fleet(nodes=1)
send = lambda: c.req('POST', '/a/op?id=a', headers={'Idempotency-Key': 'pay'})[0]
assert send() == 200
c.cli('cell', 'delete', 'bank', 'a', '--purge', '--yes', '--wait')
if CONTROL: c.cli('env', 'set', 'bank', 'A=1')
else: c.cli('deploy', 'bank', old_app)
assert until(lambda: c.req('GET', '/b/state')[2].get('Sluice-Release') == '2', 60)
again = send()
verdict(again != 200, f'the repeat got {again}')
