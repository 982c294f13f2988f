#!/usr/bin/env python3
# Cells with each kind of FTS5 index are filled, edited and emptied. They must stay near their limit, allow deletes, and be sound. CONTROL=1: no edits.
from rig import *
c = Cluster(27190); c.fleet(limits={'cell': '1MiB'})
kinds = dict(plain='', none=", content=''", nodel=", content='', contentless_delete=1", tri=", tokenize=trigram", prefix=", content='', prefix='2 3 4', columnsize=0")
def one(a):
    k, mode = a; cell = k + mode; r = random.Random(1); text = lambda n=300, w=8: ' '.join(r.randbytes(w // 2).hex() for _ in range(n)); docs = {}
    assert c.do(cell, f'CREATE VIRTUAL TABLE f USING fts5(a{kinds[k]})')[0] == 200
    ins = lambda i, t: {'sql': 'INSERT INTO f(rowid, a) VALUES (?, ?)', 'args': [i, t]}
    rm = lambda i: {'sql': "INSERT INTO f(f, rowid, a) VALUES ('delete', ?, ?)", 'args': [i, docs[i]]} if k in ('none', 'prefix') else {'sql': 'DELETE FROM f WHERE rowid = ?', 'args': [i]}
    used = lambda: (lambda o: o)(os.path.getsize(export()) >> 10)
    def export():
        p = f'{TMP}/{cell}{time.time()}.db'; c.cli('cell', 'export', 'bank', cell, p); return p
    for i in range(1, 600):
        t = text(w=2 if mode == 'edit' else 8); st, b = c.do(cell, ins(i, t))
        if st != 200 or (mode == 'edit' and i > 200): break
        docs[i] = t
    sizes, edits = [used()], collections.Counter()
    if mode == 'edit':  # As many words, but longer ones.
        for i in list(docs):
            t = text(w=64); st, b = c.do(cell, rm(i), ins(i, t)); edits[st] += 1
            if st == 200: docs[i] = t
        sizes.append(used())
    dels = collections.Counter(c.do(cell, rm(i))[0] for i in docs); sizes.append(used())
    sound = c.do(cell, {'query': 'PRAGMA integrity_check'}); again = c.do(cell, ins(9999, 'one more'))[0]
    say(cell, len(docs), 'KiB', sizes, 'edits', dict(edits), 'deletes', dict(dels), sound, 'then', again)
    return list(dels) == [200] and max(sizes) < 2048 and again == 200
verdict(all(pmap(one, [(k, m) for k in kinds for m in ('fill', 'edit')[:2 - CONTROL]], 3)), 'the cells stay near their limit, and allow deletes')
