#!/usr/bin/env python3
# DATA22's remainder. A node dies together with its host, and the store loses the slots of its last moment. Its cells must refuse requests as damaged,
# or have every acknowledged write. The log's end may happen to be recorded just then, so up to four fleets are tried. CONTROL=1: the host survives.
from rig import *
c = Cluster(hosts=2); outcomes = []
for name in 'a', 'b', 'c', 'd':
    c.fleet(app(), name=name, nodes=1); own = json.loads(c.s3('GET', 'meta/fleets/' + name)[1])['value']['id']
    slots = lambda: {k for k in c.objects('data/') if own in k and ('/log/' in k or '/lanes/' in k)}
    for i in range(10): c.post(f'/alice/add?id={i}', fleet=name)
    node = c.nodes(name)[0]; pid, host = node['pid'], node['host']; time.sleep(3); early = slots()
    for i in range(10, 30): c.post(f'/alice/add?id={i}', fleet=name)
    c.kill(pid, signal.SIGSTOP); late = sorted(slots() - early)[-5:]; assert late
    for k in late: assert c.s3('DELETE', k)[0] < 300
    if not CONTROL: c.end(host, signal.SIGKILL)
    c.kill(pid)
    if not CONTROL: shutil.rmtree(f'{c.dir}/{host}')
    def settled():
        status, body, header = c.req('GET', '/alice/log', fleet=name); say(name, status, header.get('Sluice-Error'), body[:160])
        return (status == 200 or 'damaged' in header.get('Sluice-Error', '')) and (status, len(json.loads(body)) if status == 200 else None)
    answer = until(settled, 90, 2); assert answer, 'no failover'
    outcomes.append((*answer, c.js('status', name)['health']))
    if answer[0] == 200 and answer[1] != 30: break
    if not CONTROL: c.start(host)
verdict(all(status != 200 or n == 30 for status, n, _ in outcomes), f'30 writes were acknowledged; status, writes served and health: {outcomes}')
