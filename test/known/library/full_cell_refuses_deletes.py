#!/usr/bin/env python3
# docs/apps.md, limits.cell: "Reads and deletes go on." A cell with an FTS5 index is filled until 507, and then only deletes. CONTROL=1: it is not filled.
from rig import *
c = Cluster(27200); c.fleet(limits={'cell': '1MiB'})
kinds = dict(ordinary='', contentless=", content='', contentless_delete=1", external=", content=docs")
def one(a):
    k, how = a; cell = f'{k}-{how}'; r = random.Random(1); text = lambda: ' '.join(r.randbytes(4).hex() for _ in range(100))
    assert c.do(cell, f'CREATE TABLE docs(a); CREATE VIRTUAL TABLE f USING fts5(a{kinds[k]})')[0] == 200
    if k == 'external': c.do(cell, "CREATE TRIGGER i AFTER INSERT ON docs BEGIN INSERT INTO f(rowid, a) VALUES (new.rowid, new.a); END; CREATE TRIGGER d AFTER DELETE ON docs BEGIN INSERT INTO f(f, rowid, a) VALUES ('delete', old.rowid, old.a); END")
    table = 'docs' if k == 'external' else 'f'; n = 0
    while n < (200 if CONTROL else 9999) and c.do(cell, {'sql': f'INSERT INTO {table}(rowid, a) VALUES (?, ?)', 'args': [n + 1, text()]})[0] == 200: n += 1
    rm = lambda where: f'DELETE FROM {table} WHERE {where}'
    if how == 'each': got = [c.do(cell, rm(f'rowid = {i}'))[0] for i in range(1, n + 1)]
    if how == 'tens': got = [c.do(cell, *[rm(f'rowid = {j}') for j in range(i, i + 10)])[0] for i in range(1, n + 1, 10)]
    if how == 'half': got = [c.do(cell, rm('rowid % 2'))[0]]
    if how == 'all': got = [c.do(cell, rm('1'))[0]]
    say(cell, n, 'rows; deletes:', dict(collections.Counter(got))); return set(got) == {200}
ok = pmap(one, [(k, h) for k in kinds for h in ('each', 'tens', 'half', 'all')], 4)
verdict(all(ok), f'{ok.count(False)} of {len(ok)} full cells refused deletes')
