#!/usr/bin/env python3
# meta/cluster is damaged. A role logs "delete that object, and the next role to start writes it again". The operator does so, and restarts the gateway,
# a supervisor and the standby. A controller with another cluster's file must then be refused. CONTROL=1: the object is left alone.
from roles import *
c = Roles(21420); c.fleet(nodes=1); c.do('a', log('x')); time.sleep(2); st = c.ctx['store']; st = st | st.get('credentials', {})
def restart(n):
    was = c.log(n).count('joined the cluster'); c.end(n); c.begin(n); assert until(lambda: c.log(n).count('joined the cluster') > was, 30)
if not CONTROL:
    assert c.s3('PUT', 'meta/cluster', body=b'junk')[0] == 200; restart('gateway-1'); say([l for l in c.log('gateway-1').splitlines() if 'whose' in l][0][:200]); assert c.s3('DELETE', 'meta/cluster')[0] < 300
leader = json.loads(c.s3('GET', 'meta/leader')[1])['value']['name']
for n in ('gateway-1', 'host-1', *{'controller-1', 'controller-2'} - {leader}): restart(n)
time.sleep(3); say('meta/cluster:', c.s3('GET', 'meta/cluster')[0])
subprocess.run([SLUICE, 'cluster', 'init', '--dir', c.dir + '/other', '--tls=false', '--controller', f'127.0.0.1:{c.port + 19}', '--s3-endpoint', st['endpoints'][0], '--s3-bucket', st['bucket']], check=True, capture_output=True,
               env=dict(os.environ, SLUICE_S3_ACCESS_KEY=st['accessKey'], SLUICE_S3_SECRET_KEY=st['secretKey']))
p = subprocess.Popen([SLUICE, 'controller', '--name', 'stray', '--dir', c.dir + '/stray', '--cluster', c.dir + '/other/cluster.json', '--listen', f'127.0.0.1:{c.port + 18}', '--admin-listen', f'127.0.0.1:{c.port + 19}'], stderr=open(c.dir + '/stray.log', 'w'))
until(lambda: p.poll() is not None or 'joined the cluster' in c.log('stray'), 30); refused = p.poll() is not None; say(c.log('stray').splitlines()[-1][:200])
if not refused:
    c.end('controller-1', 'controller-2'); until(lambda: c.s3('GET', 'meta/cluster')[0] == 200, 15); p.kill(); p.wait(); c.begin('controller-1', 'controller-2'); time.sleep(4); say('after a restart of the rightful controllers:', c.log('controller-1').splitlines()[-1][:200])
verdict(refused, "another cluster's controller " + ('is refused' if refused else 'joins: no role wrote the claim again'))
