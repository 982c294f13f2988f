#!/usr/bin/env python3
# A node that was emptied in mid-rollout, and has tasks, is paused for good. The rollout must end, and the cells be told of their tasks, soon. CONTROL=1: no tasks.
from netrig import *
c = Net(hosts=3, tls=False); c.fleet(nodes=3); cells = [f'c{i}1' for i in range(18)]
c.apply(nodes=3, rollout={'watch': '0s', 'rehearseWrites': 'never', 'stages': [{'percent': 50, 'manual': True}]})
for cell in cells: assert c.req('POST', f'/{cell}/op?kind=task&n={1 if CONTROL else 20000}')[0] == 200
where = lambda: {x: c.js('cell', 'locate', 'bank', x) for x in cells}
old = c.nodes(); c.cli('env', 'set', 'bank', 'X=1'); assert until(lambda: c.js('status', 'bank')['moved'] >= .45 and c.js('status', 'bank')['release'] == 2, 30); time.sleep(float(os.environ.get('LAG', 0)))
st = c.js('status', 'bank'); say(json.dumps(st.get('nodes'))[:700]); ps = [p for p in c.js('ps') if p['role'] == 'node']
empty = [o for o in old if any(p['name'].endswith(o[2]) and not p.get('ranges') and not p.get('share') and not p.get('cells') for p in (st['nodes'] if isinstance(st.get('nodes'), list) else ps))]; say(old, empty); assert 0 < len(empty) < 3
c.signal(empty[0][1], signal.SIGSTOP); t = time.time(); until(lambda: not c.cli('rollout', 'promote', 'bank', ok=False).returncode, 10); took = {}
def timed(k, f): threading.Thread(target=lambda: f() and took.update({k: round(time.time() - t)}), daemon=True).start()
ends = lambda: [k for cell in cells[1:] for k, in c.js('cell', 'query', 'bank', cell, "SELECT kind FROM journal WHERE kind != 'task'")['rows']]
timed('rollout', lambda: until(lambda: c.js('status', 'bank').get('done'), 150, 1)); timed('tasks', lambda: until(lambda: len(ends()) == 17, 150, 3))
def run(*a): r = c.cli(*a, ok=False); say(a, r.returncode, (r.stdout + r.stderr)[-300:]); return not r.returncode
timed('purge', lambda: run('cell', 'delete', 'bank', cells[0], '--purge', '--yes'))
timed('next', lambda: until(lambda: 'rollout' in took, 150) and run('env', 'set', 'bank', 'X=2', '--wait'))
timed('drain', lambda: until(lambda: 'next' in took, 150) and run('drain', empty[0][0], '--wait'))
until(lambda: len(took) == 5, int(os.environ.get('FOR', 50))); print(c.cli('status', 'bank').stdout, c.cli('events', 'bank').stdout[-1800:])
verdict(len(took) == 5, f'seconds after the pause: {took}')
