#!/usr/bin/env python3
# An old node that finishes tasks is cut off from callers just after a deploy, and the leader changes at once. CONTROL=1 keeps the leader. SINCE: seconds from the deploy to the cut.
# The leader must change before the tasks' first check, 5 s after they began. So the fleet has one node, and its deploy has no rehearsal.
from rig import *
def nft(s): subprocess.run(['nft', '-f', '-'], input=s, text=True, check=True)
spec = {'nodes': 1, 'rollout': {'watch': '0s', 'rehearse': '0s'}}
c = Cluster(); c.fleet(app(), **spec); cells = [f'u{i}' for i in range(20)]; old = c.nodes(); leader = c.leader()
for x in cells: c.post(f'/{x}/task?id=j&n=45000'); time.sleep(float(os.environ.get('GAP', 0)))
say('the tasks have begun'); c.apply(env={'X': '1'}, **spec); assert until(lambda: '100% moved' in state(c) or '2 Ready' in state(c), 30); time.sleep(float(os.environ.get('SINCE', .3))); ports = ', '.join(p['addr'].split(':')[1] for p in old)
nft(f'table inet t {{\n chain o {{ type filter hook output priority 0; tcp dport {{ {ports} }} drop; }}\n}}')
if not CONTROL: c.restart(leader); say('the leader has changed')
time.sleep(22); nft('delete table inet t')
until(lambda: all(len(c.log(x)) > 1 for x in cells), 70, 1); say(c.cli('events', 'bank').stdout[-900:]); lost = [x for x in cells if c.log(x)[1:] != ['result:j:false']]
verdict(not lost, f'{len(lost)} of 20 tasks were lost')
