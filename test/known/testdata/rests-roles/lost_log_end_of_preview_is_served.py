#!/usr/bin/env python3
# DATA22 in a preview. Its node dies on a host that is well, and the store loses the slots of its last moment. Its cell must refuse requests as damaged,
# or have every acknowledged write. The log's end may happen to be recorded just then, so up to four are tried. CONTROL=1: they are fleets, not previews.
from rig import *
c, program, outcomes = Cluster(hosts=1), app(), []
c.fleet(program, nodes=1)
for name in 'a', 'b', 'c', 'd':
    slots = lambda: {k for k in c.objects('data/') if '/log/' in k or '/lanes/' in k}
    pids = lambda: {p['pid']: p['name'] for p in c.js('ps') if p['role'] == 'node'}
    others = pids()
    if CONTROL: c.fleet(program, name=name, nodes=1)
    else: c.cli('preview', 'create', 'bank', name, program); name += '.bank'
    for i in range(10): c.post(f'/alice/add?id={i}', fleet=name)
    (pid, node), = pids().items() - others.items(); time.sleep(3); early = slots()
    for i in range(10, 30): c.post(f'/alice/add?id={i}', fleet=name)
    c.kill(pid, signal.SIGSTOP); late = sorted(k for k in slots() - early if f'/{node}/' in k)[-5:]; assert late
    for k in late: assert c.s3('DELETE', k)[0] < 300
    c.kill(pid)
    def settled():
        status, body, header = c.req('GET', '/alice/log', fleet=name); say(name, status, header.get('Sluice-Error'), body[:160])
        return (status == 200 or 'damaged' in header.get('Sluice-Error', '')) and (status, len(json.loads(body)) if status == 200 else None)
    answer = until(settled, 90, 2); assert answer, 'no failover'
    outcomes.append(answer)
    if answer[0] == 200 and answer[1] != 30: break
verdict(all(status != 200 or n == 30 for status, n in outcomes), f'30 writes were acknowledged; status and writes served: {outcomes}')
