#!/usr/bin/env python3
# docs/history.md: "find the cells with `fleet query`, and give their names to `--cells-from`." The query prints #general as it is, and the restore takes that for a comment.
# Both cells must be restored, or the command must refuse and change nothing. CONTROL=1 names the cell general.
from rig import *
cells = ['alice', 'general' if CONTROL else '#general']; path = lambda cell: urllib.parse.quote(cell, safe='')
c = Cluster(hosts=1); c.fleet(app(), nodes=1)
for cell in cells: c.post(f'/{path(cell)}/add?id=before')
c.cli('env', 'set', 'bank', 'MARK=bad-', '--wait')
for cell in cells: c.post(f'/{path(cell)}/add?id=write')
c.cli('rollback', 'bank', '--wait')
rows = c.cli('fleet', 'query', 'bank', "SELECT id FROM log WHERE id = 'bad-write'").stdout.splitlines(True)[1:]; say(rows); assert len(rows) == 2
open(TMP + '/cells.txt', 'w').writelines(rows)
r = c.show('fleet', 'restore', 'bank', '--before-release', '2', '--cells-from', TMP + '/cells.txt', '--yes', '--wait')
left = [cell for cell in cells if c.log(path(cell)) != ['before']]
refused = r.returncode == 2 and left == cells and '#general' in r.stderr; assert refused or r.returncode == 0
verdict(refused or not left, f'the restore of the two cells that the query printed exits {r.returncode}, and these keep the bad write: {left}')
