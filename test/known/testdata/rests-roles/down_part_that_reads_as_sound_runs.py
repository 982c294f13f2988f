#!/usr/bin/env python3
# DATA7's remainder. "In any migration, only the Up part runs." Each Down part here has no marker, and drops nothing that it has not used.
# The release must be refused, or the cell must have what Up alone makes. CONTROL=1 marks each Down part.
from rig import *
def rebuild(more): return f'CREATE TABLE fresh(seq INTEGER PRIMARY KEY, id TEXT, n INTEGER, at DATETIME{more});\nINSERT INTO fresh(seq, id, n, at) SELECT seq, id, n, at FROM log;\nDROP TABLE log;\nALTER TABLE fresh RENAME TO log;\n'
STYLES = {  # Up, Down, and a query that has a row only after Up alone
    'update': ('UPDATE log SET n = n * 100;\n', 'UPDATE log SET n = n / 100;\n', 'SELECT 1 FROM log WHERE n = 700'),
    'rebuild': (rebuild(', tag TEXT'), rebuild(''), "SELECT 1 FROM sqlite_schema WHERE name = 'log' AND sql LIKE '%tag TEXT%'"),
    'copied': ('CREATE TABLE archive AS SELECT * FROM log;\nDELETE FROM log;\n', 'INSERT INTO log SELECT * FROM archive;\nDROP TABLE archive;\n', "SELECT 1 FROM sqlite_schema WHERE name = 'archive'"),
}
c, program, ran = Cluster(hosts=1), app(), []
for name, (up, down, proof) in STYLES.items():
    c.fleet(program, name=name, nodes=1); c.post('/alice/sql', "INSERT OR IGNORE INTO log(seq, id, n) VALUES (1, 'before', 7)", fleet=name)
    script = up + ('-- migrate:down\n' if CONTROL else '\n') + down
    r = c.show('apply', '-f', '-', '--wait', stdin=json.dumps(dict(name=name, nodes=1, rollout={'watch': '0s'}, env={'MIGRATIONS': script})), n=300)
    if r.returncode and 'migrate:down' in r.stdout + r.stderr and not CONTROL: continue  # refused for its Down part
    if r.returncode and CONTROL: c.cli('rollout', 'accept', name, '--if-release', 2)  # the differences of the Up part
    assert until(lambda: c.js('status', name)['phase'] == 'Ready', 90, .5) and c.post('/alice/add?id=after', fleet=name)[2]['Sluice-Release'] == '2'
    if not c.query('alice', proof, fleet=name): ran.append(name)
verdict(not ran, f'these migrations were rolled out, and their Down part ran: {ran}')
