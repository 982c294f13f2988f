#!/usr/bin/env python3
# In an idle fleet, a deploy with --force changes only the backfill of a migration that takes a moment, so the schema is the same. A rollback is refused
# only "if a forced deploy has replaced one of the target's migrations by one with another schema". CONTROL=1: the backfill stays.
from lib import *
c = start(25550, first='v1 fill-1', cells=4, nodes=2, rollout={'watch': '1s'}); time.sleep(5)
c.cli('deploy', 'bank', prog('v2 fill-' + ('1' if CONTROL else '2')), '--force', '--timeout', '60s'); time.sleep(5)
r = c.cli('rollback', 'bank', '--timeout', '60s', ok=False); say(r.stdout, r.stderr)
verdict(not r.returncode, f'`rollback` exits {r.returncode}')
