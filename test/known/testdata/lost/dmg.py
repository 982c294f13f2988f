from rig import *
M = 2**64 - 1; P1, P2, P3, P4, P5 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579, 2870177450012600261
rol = lambda x, r: (x << r | x >> 64 - r) & M
def xx(s):  # xxhash64, for under 8 bytes
    b = s.encode(); h = P5 + len(b)
    if len(b) >= 4: h = (rol(h ^ int.from_bytes(b[:4], 'little') * P1 & M, 23) * P2 + P3) & M; b = b[4:]
    for x in b: h = rol(h ^ x * P5 & M, 11) * P1 & M
    h = (h ^ h >> 33) * P2 & M; h = (h ^ h >> 29) * P3 & M; return h ^ h >> 32
near = [n for i in range(60000) if xx(n := f'n{i}') >> 54 == xx('alice') >> 54]  # in alice's range
def damage(c, corrupt=True):
    packs = lambda: {k for k in c.objects('data/') if '/packs/' in k}
    c.post('/alice/add?id=first'); had = packs(); c.cli('cell', 'import', 'bank', 'alice', ledger_file(TMP + '/a.db', 'good', after="INSERT INTO blobs VALUES (3, randomblob(3000000))"), '--replace')
    good, pack = max(((c.s3('GET', k)[1], k) for k in packs() - had), key=lambda p: len(p[0]))
    if corrupt: assert c.s3('PUT', pack, body=good[:1500000] + bytes([good[1500000] ^ 1]) + good[1500001:])[0] == 200
    [c.kill(n['pid']) for n in c.nodes()]
    for p in glob.glob(c.dir + '/host*/**', recursive=True):
        try: os.path.isfile(p) and os.path.getsize(p) == len(good) and os.remove(p)
        except OSError: pass
    time.sleep(5); r = c.req('POST', '/alice/sql', 'SELECT length(hex(data)) FROM blobs'); assert r[0] == (503 if corrupt else 200), r
    return lambda: len(packs())
