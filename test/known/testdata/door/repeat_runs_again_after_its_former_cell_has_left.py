#!/usr/bin/env python3
"""A keyed write is saved, its cell is moved to another fleet, and then its path gets another cell. The repeat must not run there. CONTROL=1 moves no cell."""
from rig import *
OLD, NEW = ([{'path': '/rooms/{id}/*', 'cell': name + '.{id}'}] for name in ('room', 'hall'))
c = Cluster('--hosts', '2')
for name in 'pad', 'other': c.apply(name, routes=OLD); c.cli('deploy', name, app(), '--wait')
def write(): return c.req('POST', '/rooms/a/notes?add=pay', b'', {'Idempotency-Key': 'k'})
assert write()[0] == 200
if not CONTROL: c.cli('cell', 'move', 'pad', 'room.a', '--to-context', c.dir + '/context.json', '--to-fleet', 'other')
c.apply('pad', '--accept', 'all', '--wait', routes=NEW); st, body, _ = write()
verdict(b'hall.a' not in body, f'the repeat got {st} {body[:80]}')
