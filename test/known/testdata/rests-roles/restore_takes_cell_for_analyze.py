#!/usr/bin/env python3
# DATA3's remainder. `--before-release` "undoes what release 2's code or migrations did to a cell's data". Release 2 changes no value in alice:
# a handler only runs ANALYZE. CONTROL=1 runs a SELECT instead.
from rig import *
c = Cluster(hosts=1); c.fleet(app(), nodes=1)
for cell in 'alice', 'harmed': c.post(f'/{cell}/add?id=before')
c.cli('env', 'set', 'bank', 'MARK=bad-', '--wait'); c.post('/harmed/add?id=write')
rows = c.query('alice', 'SELECT * FROM log'); c.post('/alice/sql', 'SELECT 1' if CONTROL else 'ANALYZE'); assert c.query('alice', 'SELECT * FROM log') == rows
c.cli('rollback', 'bank', '--wait'); c.post('/alice/add?id=good')
c.show('fleet', 'restore', 'bank', '--before-release', '2', '--yes', '--wait'); assert c.log('harmed') == ['before']
verdict(c.log('alice') == ['before', 'good'], f"alice, whose data release 2 did not change, had ['before', 'good'] and now has {c.log('alice')}")
