#!/usr/bin/env python3
# LEAK5's remainder. "The store keeps ... who was refused." A viewer is refused a cell's data 30 times, and 3 s later the controllers are killed.
# The audit trail must count all 30. CONTROL=1 stops the controllers gracefully.
from rig import *
c = Cluster(hosts=1); c.fleet(app(), nodes=1); c.post('/alice/add?id=a')
open(eve := c.dir + '/eve.json', 'w').write(c.cli('token', 'create', 'eve', '--role', 'viewer').stdout)
for _ in range(30):
    r = subprocess.run([c.command, '--context', eve, 'cell', 'query', 'bank', 'alice', 'SELECT * FROM log'], capture_output=True, text=True)
    assert r.returncode and 'eve' in r.stderr, told(r); time.sleep(.1)
time.sleep(3)
for name in 'ctl0', 'ctl1': c.end(name, signal.SIGTERM if CONTROL else signal.SIGKILL)
pmap(c.start, ['ctl0', 'ctl1']); assert c.leader()
def counted(): return sum(map(int, re.findall(r'"count": ?(\d+)', c.cli('--json', 'audit', '--refused', '--by', 'eve').stdout)))
until(lambda: counted() >= 30, 10, 1); n = counted(); assert n, 'the trail has no refusal at all'
verdict(n >= 30, f'eve was refused 30 times, and the audit trail counts {n}')
