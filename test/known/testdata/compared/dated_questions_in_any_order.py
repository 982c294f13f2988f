#!/usr/bin/env python3
# GET /both asks one cell two dated questions with different words, in any order. A program with the same code is compared. CONTROL=1: in a fixed order.
from lib import *
c = start(27600, cells=3, nodes=1)
assert c.req('GET', '/u0/both' + ('' if CONTROL else '?any=1'))[0] == 200
codes = [deploy(c, f'v{i}', '--dry-run') for i in range(2, 4)]
verdict(not any(codes), f'exit codes {codes}')
