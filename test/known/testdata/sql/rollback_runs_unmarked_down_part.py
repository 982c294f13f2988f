#!/usr/bin/env python3
# DATA7 again. A new fleet gets a program whose migration 2 has an unmarked Down part, and the import is refused. The team deploys the program that the files
# were made by, imports them, and rolls back to the first program. The Down part must not run on the users' rows. In the control it has the marker.
from rig import *
c = Cluster(); c.apply()
last = f'''CREATE TABLE archive (id INTEGER PRIMARY KEY, text TEXT);
INSERT INTO archive SELECT id, text FROM notes WHERE old;
DELETE FROM notes WHERE old;
{'-- migrate:down' if CONTROL else '-- Unapply'}
DROP TABLE archive;'''
first = 'CREATE TABLE notes (id INTEGER PRIMARY KEY, text TEXT, old INTEGER)'
newer = steps_app([first, last]); c.deploy(newer)
os.mkdir(TMP + '/files')
for i in range(10):
    db = sqlite3.connect(f'{TMP}/files/u{i}.db'); db.executescript(first + "; INSERT INTO notes VALUES (1, 'keep me', 1), (2, 'new', 0); PRAGMA user_version = 1"); db.close()
for step in (lambda: c.deploy(steps_app([first], 2), ok=False), lambda: c.cli('fleet', 'import', 'notes', TMP + '/files', ok=False), lambda: c.cli('rollback', 'notes', '--wait', ok=False)):
    r = step(); say(r.returncode, r.text[-300:])
    if r.returncode: verdict('migration 2' in r.text and not CONTROL, 'a step is refused: ' + r.text[-200:])
def has(cell):
    tables = [t for [t] in c.do(cell, "SELECT name FROM sqlite_schema WHERE name IN ('notes', 'archive')")[0]]
    return any(c.do(cell, f"SELECT 1 FROM {t} WHERE text = 'keep me'")[0] for t in tables)
lost = sum(not has(f'u{i}') for i in range(10))
verdict(not lost, f'each command exited 0, and {lost} of 10 imported cells have lost a row')
