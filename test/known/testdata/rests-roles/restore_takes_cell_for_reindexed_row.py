#!/usr/bin/env python3
# DATA3's remainder. `--before-release` "undoes what release 2's code or migrations did to a cell's data". Release 2 changes no value in alice:
# its UPDATE sets what the row has, and the usual trigger indexes that row again. CONTROL=1 has no trigger for updates.
from rig import *
SEARCH = '''CREATE VIRTUAL TABLE search USING fts5(id, content=log, content_rowid=seq);
CREATE TRIGGER added AFTER INSERT ON log BEGIN INSERT INTO search(rowid, id) VALUES (new.seq, new.id); END;'''
AGAIN = '''CREATE TRIGGER updated AFTER UPDATE ON log BEGIN
INSERT INTO search(search, rowid, id) VALUES ('delete', old.seq, old.id); INSERT INTO search(rowid, id) VALUES (new.seq, new.id); END;'''
c = Cluster(hosts=1); c.fleet(app(), nodes=1, env={'MIGRATIONS': SEARCH + AGAIN * (not CONTROL)})
for cell in 'alice', 'harmed': c.post(f'/{cell}/add?id=before')
c.cli('env', 'set', 'bank', 'MARK=bad-', '--wait'); c.post('/harmed/add?id=write')
rows = c.query('alice', 'SELECT * FROM log'); c.post('/alice/sql', 'UPDATE log SET n = 0'); assert c.query('alice', 'SELECT * FROM log') == rows
c.cli('rollback', 'bank', '--wait'); c.post('/alice/add?id=good')
c.show('fleet', 'restore', 'bank', '--before-release', '2', '--yes', '--wait'); assert c.log('harmed') == ['before']
verdict(c.log('alice') == ['before', 'good'], f"alice, whose data release 2 did not change, had ['before', 'good'] and now has {c.log('alice')}")
