#!/usr/bin/env python3
# Every write up to the bad one is stamped rightly. Then every clock falls BY (95) s behind, each cell takes one more write, and the fleet is restored to before the bad one (N16).
# CONTROL=1: they are 2 s behind.
from netrig import *
from clocks import Clocks
c = Net(hosts=2); K = Clocks(c); c.fleet(nodes=2); CELLS = [f'c{i}' for i in range(20)]; sleep = time.sleep
def write(id):
    for st, body, _ in pmap(lambda x: c.req('POST', f'/{x}/op?id={id}&kind=add&n=1'), CELLS): assert st == 200, body
def ids(cell, *point): return ' '.join(x for x, in c.js('cell', 'query', 'bank', cell, 'SELECT id FROM journal', *point)['rows'])
def all_ids(*point):
    got = dict(collections.Counter(pmap(lambda x: ids(x, *point), CELLS, 4))); say(*point or ['now'], got); return got
def cli(*a): r = c.cli(*a, ok=False); say(*a, '-> exit', r.returncode, (r.stdout + r.stderr).strip()[-500:]); return r
write('a'); sleep(4.1); t = stamp(time.time()); sleep(85); write('bad'); sleep(1)
[K.set(m, -2 if CONTROL else -int(os.environ.get('BY', 95))) for m in c.machines]; write('c'); sleep(14)
try: all_ids('--at', t)
except Exception as e: say(e)
R = 'fleet', 'restore', 'bank', '--at', t, '--yes', '--wait'; r = cli(*R); got = all_ids()
verdict(r.returncode or got == {'a': 20}, f'the restore exited {r.returncode}: {got}')
