#!/usr/bin/env python3
# One instr() in `cell query` must keep to the query's 5 s (the rest of H13). CONTROL=1: its operands are short.
from rig import *
c = Cluster(26220, '--hosts', '1'); c.fleet(); assert c.do('a', 'SELECT 1')[0] == 200
n = 1000 if CONTROL else 3000000
began = time.time(); r = c.cli('cell', 'query', 'bank', 'a', f"SELECT instr(printf('%.{n}c', 'a'), printf('%.{n // 2}c', 'a') || 'b')", ok=False); took = time.time() - began
verdict(took < 15, f'the query took {took:.0f} s, and exited {r.returncode}')
