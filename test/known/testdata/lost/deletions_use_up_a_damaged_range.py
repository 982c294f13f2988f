#!/usr/bin/env python3
# One block of alice is corrupt, and her range's merge is due. For 270 s the app deletes a small, sound cell of that range every 5 s. Then a sound neighbour gets 14 writes of 1.2 MB.
# Sound cells must stay writable, and `cell delete alice` must let a deploy through. CONTROL=1 leaves out the small deletions.
from dmg import *
c = Cluster(); c.fleet(app()); count = damage(c); end = time.time() + 270; i = 0
while time.time() < end:
    c.post(f'/{near[0]}/add?id=x')
    if not CONTROL: c.post(f'/{near[0]}/delete')
    time.sleep(5); i += 1
    if i % 6 == 0: say('packs', count())
bad = []
for i in range(14):
    c.local.c = None; t = time.time(); r = c.req('POST', f'/{near[1]}/sql', 'INSERT INTO blobs(data) VALUES (randomblob(1200000))', timeout=40); say(i, r[:2], '%.1f s' % (time.time() - t), 'packs', count())
    if r[0] != 200: bad.append(f'large write {i + 1} got {r[0]}'); break
    time.sleep(2)
c.local.c = None; r = c.req('POST', f'/{near[2]}/add?id=small', timeout=40); say('small', r[:2])
if r[0] != 200: bad.append(f'a small write to a third cell got {r[0]}')
r = c.show('cell', 'delete', 'bank', 'alice', '--yes', timeout=45)
if r.returncode: bad.append('the repair failed')
well = until(lambda: 'Healthy' in state(c), 50, 2); say(state(c)); say('small', c.req('POST', f'/{near[2]}/add?id=small', timeout=20)[:2])
verdict(not bad and well, f'{bad}; healthy 50 s after the repair: {bool(well)}')
