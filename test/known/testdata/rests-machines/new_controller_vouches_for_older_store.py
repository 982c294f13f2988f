#!/usr/bin/env python3
# DATA10's remainder. A zone (one host and one gateway) is cut off, and its cells fail over. Meanwhile the store's disk is copied, and the store later restarts on that copy.
# The zone reaches it first, and so does a controller that starts with a new directory. The operator then brings back the right data, as docs/store.md says.
# No write may be acknowledged by the older store. CONTROL=1: that controller keeps its directory.
from netrig import *
c = Net(hosts=2, tls=False); c.fleet(nodes=2); d, zone = TMP + '/store', ['host1', 'gw1']
rest, cells = [m for m in c.machines if m not in zone], [f'c{i}' for i in range(12)]
def do(cell, q, gw, timeout): return c.req('POST', f'/{cell}/do', json.dumps([dict(op='sql', arg=q)]), gw=gw, timeout=timeout)
def add(word, gw, timeout=30): return [x for x, a in zip(cells, pmap(lambda x: do(x, f"INSERT INTO log (v) VALUES ('{word}')", gw, timeout), cells)) if a[0] == 200]
def restart_store(change=lambda: 0): c.kill('store', 1e6); time.sleep(.3); change(); c.down['store'] = 0
assert add('first', 'gw1') == cells
apart = [(a, b) for a in zone for b in rest[1:]]; apart += [(b, a) for a, b in apart]
k0 = c.cut(apart); k1 = c.cut([(m, 'store') for m in zone], 'reject')
restart_store(lambda: shutil.copytree(d, d + '.old'))
assert until(lambda: add('second', 'gw2') == cells, 60); time.sleep(5)
c.kill('ctl2', 1e6); c.proc['ctl2'].wait()
if not CONTROL: shutil.rmtree(TMP + '/ctl2')
k2 = c.cut([(m, 'store') for m in rest if m != 'ctl2'], 'reject')
restart_store(lambda: (os.rename(d, d + '.right'), os.rename(d + '.old', d), c.heal(k1))); time.sleep(1)
c.down['ctl2'] = 0; acked = add('third', 'gw1', 8); say('acknowledged on the older store:', acked)
c.heal(k2); c.heal(k0)
noticed = until(lambda: 'refusing every request' in open(TMP + '/store.log').read(), 20); say('the older store is refused:', noticed); time.sleep(1)
def restart_all(change):
    for m in c.machines: c.kill(m, 1e6, nodes=True)
    for p in c.proc.values(): p.wait()
    change(); os.remove(TMP + '/store.log')
    for m in c.machines: c.down[m] = 0
def refuses(): return os.path.exists(TMP + '/store.log') and 'refusing every request' in open(TMP + '/store.log').read()
restart_all(lambda: (shutil.rmtree(d), os.rename(d + '.right', d)))
if refused := until(refuses, 8):  # The controller may have kept the older store's position.
    say('the right data is refused too'); restart_all(lambda: shutil.rmtree(TMP + '/ctl2'))
def read(x):
    a = until(lambda: (a := do(x, 'SELECT v FROM log', 'gw2', 10))[0] == 200 and a, 60, 1); assert a and b'second' in a[1], a; return a[1]
lost = [x for x, a in zip(cells, pmap(read, cells)) if x in acked and b'third' not in a]
verdict(not acked and not refused, f'{len(acked)} writes that were sent after the store was put back got 200, and {len(lost)} of them are gone now that the right data is back' + ", which was refused until that controller's directory was emptied again" * refused)
