#!/usr/bin/env python3
"""Two migrations fill one TEMP table, each after CREATE TEMP TABLE IF NOT EXISTS. A new cell must get both rows, as in 0.4.0, or the release be refused.
CONTROL=1: they are one migration."""
from rig import *
c, make = Cluster(8080, '--hosts', '1'), 'CREATE TEMP TABLE IF NOT EXISTS stash(k, v); INSERT INTO stash VALUES '
c.apply(env={'MIGRATIONS': (';' if CONTROL else '|').join([make + '(1, 2)', make + '(3, 4)', 'INSERT INTO t SELECT * FROM stash'])}, rollout={'watch': '0s'})
if (r := c.deploy(app(), ok=False)).returncode:
    assert 'stash' in r.said, r.said
    verdict(True, 'the release is refused')
rows = c.rows('a', 'SELECT * FROM t')
verdict(len(rows) == 2, f'of two rows, the cell has {rows}')
