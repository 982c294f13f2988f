#!/usr/bin/env python3
# No fault. GET /link picks one of two mirrors by hash/maphash of a parameter. The two old processes disagree in half of the samples, so it is noise.
# A program with the same code is compared 8 times. By chance it may be held in a third. CONTROL=1: the mirror is drawn for each request.
from lib import *
c = start(27200, cells=20, nodes=1)
Traffic(c, 'GET', lambda: f'{"dice" if CONTROL else "link"}?n=1&file={random.randrange(10**6)}', 1, .05); time.sleep(3)
codes = [deploy(c, f'v{i}', '--dry-run') for i in range(2, 10)]
verdict(sum(map(bool, codes)) <= 6, f'exit codes {codes}')
