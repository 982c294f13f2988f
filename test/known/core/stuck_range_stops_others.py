#!/usr/bin/env python3
# While the store fails one range's packs or lease, other ranges go on, and the status names that one.
# MOVE=1 deploys once the fault has begun. FAULT=lease|packs. FIRST is the size of one write to the failing range, and MORE that of those which follow. CONTROL=1 leaves the fault out.
from rig import *
env = os.environ.get; FAULT, FIRST, MORE = env('FAULT', 'lease'), int(env('FIRST', 3_000_000)), int(env('MORE', 400_000))
c = Cluster(27820, '--hosts', '1'); c.fleet(nodes={'min': 1, 'max': 1}, limits={'memory': '256MiB'})
def span(name):  # the range of a name of under 4 bytes, among 64: the top of its xxhash
    M, P1, P2, P3, P5 = 2**64 - 1, 11400714785074694791, 14029467366897019727, 1609587929392839161, 2870177450012600261; h = P5 + len(name)
    for b in name.encode(): h ^= b * P5 & M; h = (h << 11 & M | h >> 53) * P1 & M
    h ^= h >> 33; h = h * P2 & M; h ^= h >> 29; h = h * P3 & M; return '%x' % (64 | h >> 58)
names = ['%03x' % i for i in range(4096)]; same = [k for k in names if span(k) == span('a')]; others = [k for k in names if span(k) != span('a')]
assert c.put('a', 1, b'x')[0] == 200; [prefix] = [k for k in c.objects('data/') if k.endswith('/leases/' + span('a'))]; assert span('a') == '74'
if FAULT == 'packs': prefix = prefix.replace('/leases/', '/packs/') + '/'
if env('CONTROL') != '1': assert c.s3('PUT', '/_sluice/faults', body=json.dumps(dict(prefix=prefix, errorRate=1)).encode())[0] == 200
if env('MOVE'): c.cli('deploy', 'bank', APP, '--wait')
began, stop, own = time.time(), False, collections.Counter()
if FIRST: threading.Thread(target=lambda: say('the first write got', c.put('a', 1, os.urandom(FIRST))[:2]), daemon=True).start(); time.sleep(1)
def write(cell):
    for _ in range(int(env('EACH', 30))):
        if not stop: own[c.put(cell, 1, os.urandom(MORE))[0]] += 1; time.sleep(.2)
[threading.Thread(target=write, args=(k,), daemon=True).start() for k in same[:int(env('WRITERS', 4))]]
time.sleep(45); s = c.js('status', 'bank'); named = 'does not take' in json.dumps(s); say('its own writes', dict(own), s['health'], s['reason'], 'named:', named)
got = {}
for size in (10, 100_000, 3_000_000):
    t = time.time(); r = pmap(lambda k: c.put(k, 2, os.urandom(size)), others[:4], 4); got[size] = [x[0] for x in r]; say(size, got[size], '%.1f s' % (time.time() - t), r[0][1][:90])
s = c.js('status', 'bank'); say(s['health'], s['reason'], s.get('problems')); stop = True
c.s3('PUT', '/_sluice/faults', body=b'{}')
verdict(all(set(v) == {200} for v in got.values()) and (named or env('CONTROL') == '1'), f'writes to other ranges got {got}; the status named the range: {named}')
