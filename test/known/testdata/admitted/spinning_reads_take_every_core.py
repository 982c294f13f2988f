#!/usr/bin/env python3
# "Sluice suspends a cell that endangers its node." Clients ask one cell 12 times for a read whose handler spins for ever.
# Once the cell is suspended, its handlers must have no more of the node than those of writes do, which is two cores. CONTROL=1 asks for the same handler as a write.
from rig import *
c = Cluster(hosts=1); c.fleet(app(), nodes=1, limits={'handler': '3s', 'cores': 4})
for cell in ['spinner'] + [f'c{i}' for i in range(20)]: c.post(f'/{cell}/add?id=a')
pid, slowest = c.nodes()[0]['pid'], [0]
def other(i): t = time.time(); status = c.req('GET', f'/c{i % 20}/' + ('log', 'read/log')[i // 20 % 2])[0]; slowest.append(time.time() - t); return status
def running():
    try: return sum(open(f).read().rsplit(') ', 1)[1][0] == 'R' for f in glob.glob(f'/proc/{pid}/task/*/stat'))
    except OSError: return 0
t = Traffic(other); time.sleep(2); before = sorted(slowest)[len(slowest) // 2]; slowest.clear(); answers = collections.Counter()
for _ in range(12): threading.Thread(target=lambda: answers.update([c.req('GET', '/spinner/spin' if CONTROL else '/spinner/read/spin')[0]]), daemon=True).start()
worst = 0
for second in range(0, 20, 2):
    cores = sorted(time.sleep(.1) or running() for _ in range(20))[5]; worst = max(worst, cores); s = c.js('status', 'bank')
    say(f'{cores} cores busy;', dict(answers), s['health'], str(s.get('problems'))[:200], [n['pid'] == pid for n in c.nodes()])
seen = t.stop(); slowest.sort()
verdict(worst <= 2 and set(seen) == {200}, f"one cell kept {worst} of its node's 4 cores; other cells got {seen}, in {slowest[len(slowest) // 2] * 1e3:.0f} ms at the median ({before * 1e3:.0f} before), and {slowest[-1]:.1f} s at most")
