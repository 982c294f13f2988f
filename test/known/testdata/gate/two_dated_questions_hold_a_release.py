#!/usr/bin/env python3
# A route asks one cell two questions that have the time in them. A release that does the same must pass. CONTROL=1 leaves out the time.
from lib import *
c = start(26120, cells=3, env={'MODE': 'twice' if CONTROL else 'twice dated'})
assert c.req('POST', '/u1/ask?to=u0')[0] == 200
r = c.cli('deploy', 'bank', prog('v2'), '--dry-run', ok=False); say(r.stdout + r.stderr)
verdict(r.returncode == 0, f'the dry run exited {r.returncode}')
