#!/usr/bin/env python3
# A new release's node that calls os.Exit(3) must give a `crashes` verdict, also if no supervisor lives to see it. CONTROL=1: the supervisor stays.
from lib import *
c = start(25100, nodes=2, rollout={'watch': '1s', 'stages': [{'percent': 40, 'manual': True}]}); t = Traffic(c)
c.cli('deploy', 'bank', prog('v2 exits')); assert until(lambda: waits(status(c)), 90)
node = next(n for n in c.nodes() if n['release'] == 2 and n.get('cells'))
sup = lambda: next((p['pid'] for p in c.js('ps') if p['role'] == 'supervisor' and node['host'] in (p['name'], p.get('host'))), None)
old, cell = sup(), next(i for i in range(200) if c.req('GET', f'/u{i}/who')[2]['Sluice-Node'] == node['name'])
if not CONTROL: assert c.signal(old, signal.SIGSTOP)
c.req('POST', f'/u{cell}/crash'); assert until(lambda: not c.mine(node['pid']), 10, .01)
if not CONTROL: assert c.signal(old, signal.SIGKILL)
until(lambda: status(c).get('verdict'), 15); say(brief(c))
for e in c.js('events', 'bank')[-8:]: say(' ', e['message'])
v = status(c).get('verdict', ''); verdict('crashes' in v, f'after the exit the verdict is {v!r}')
