#!/usr/bin/env python3
# No fault. Long handlers read their cells (SIZE MB each), while a hot neighbour has their range split (N33). CONTROL=1: no range is hot.
from netrig import *
def xxh(s):  # XXH64 of under 8 bytes, which is how a cell finds its range
    P1, P2, P3, P5, M = 11400714785074694791, 14029467366897019727, 1609587929392839161, 2870177450012600261, 2**64 - 1; b = s.encode(); h = P5 + len(b); rot = lambda x, r: (x << r | x >> 64 - r) & M
    if len(b) >= 4: h = rot(h ^ int.from_bytes(b[:4], 'little') * P1 & M, 23) * P2 + P3 & M; b = b[4:]
    for x in b: h = rot(h ^ x * P5 & M, 11) * P1 & M
    h = (h ^ h >> 33) * P2 & M; h = (h ^ h >> 29) * P3 & M; return h ^ h >> 32
E_ = os.environ.get; c = Net(hosts=2); rows = []; CELLS = [f'c{i}' for i in range(10000)]; near = [x for x in CELLS[1:] if xxh(x) >> 57 == xxh('c0') >> 57]
spec = dict(nodes=2, env={'VER': 'v1', 'TRACE': TMP + '/trace'}, limits={'cores': 2}); c.fleet(**spec); hot = next(x for x in CELLS[1:] if x not in near) if CONTROL else 'c0'
bits = lambda x: 64 - (xxh(x) ^ xxh('c0')).bit_length(); more = sorted((f'n{i}' for i in range(300000)), key=bits); busy = more[-int(E_("BUSY", 1)):]; fill = more[-3000:][::-1][4:400]
assert all(r[0] == 200 for r in pmap(lambda x: c.req('POST', f'/{x}/op?id=a&kind=add&n=1'), fill, 32))
for x in busy: assert c.req('POST', f'/{x}/sql', f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n WHERE i < {int(E_('SIZE', 20)) * 10}) INSERT INTO blobs SELECT i, randomblob(100000) FROM n")[0] == 200
end = time.time() + 110
def heat():
    while True: c.req('POST', f'/{hot}/op?id=h&kind=spin&n=30')
def client(cell):
    time.sleep(random.uniform(0, 10))
    while time.time() < end: id, t = os.urandom(5).hex(), time.time(); st, _, h = c.req('POST', f'/{cell}/op?id={id}&kind=scan&n=25000&gap={E_("GAP", 0)}', timeout=80); rows.append((st, h.get('Sluice-Error'), id, t, time.time() - t))
threading.Thread(target=heat, daemon=True).start(); pmap(client, busy, len(busy)); T = trace(); failed = [r for r in rows if r[0] != 200]
print(''.join(l for l in c.cli('events', 'bank').stdout.splitlines(True) if ' split ' in l))
for st, why, id, t, took in rows: say(st, why, 'after %.1f s; its handler began at' % took, [round(e['T'] - t, 1) for e in T if e['ID'] == id])
verdict(not failed, f'{len(failed)} of {len(rows)} requests failed; the longest took {max(r[4] for r in rows):.0f} s')
