#!/usr/bin/env python3
# A statement must stop when its request is given up (N55). CONTROL=1: it is slow from many rows, and not from one call of a function.
from rig import *
c = Cluster(26230, '--hosts', '1'); c.fleet(nodes={'min': 1, 'max': 1}, limits={'handler': '2s'})
slow = 'SELECT sum(value % 7) FROM generate_series(1, 1e13)' if CONTROL else "SELECT trim(printf('%.3000000c', 'a'), printf('%.300000c', 'b') || 'a')"
assert c.do('a', {'query': slow})[0] == 500
pid = c.nodes()[0]['pid']
def cpu(): return sum(map(int, open(f'/proc/{pid}/stat').read().rsplit(')')[-1].split()[11:13])) / os.sysconf('SC_CLK_TCK')
time.sleep(2); before = cpu(); time.sleep(10); used = cpu() - before
verdict(used < 1, f'the idle node used {used:.1f} s of a core in 10 s, after the request had failed')
