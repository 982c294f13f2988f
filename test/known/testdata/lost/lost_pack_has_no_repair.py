#!/usr/bin/env python3
# One idle cell's pack is lost for good, and the cell can then be neither replaced nor deleted.
# The operator rolls back, which must work, and then tries each repair. CONTROL=1 leaves the pack alone.
from rig import *
c = Cluster(); c.fleet(app(), rollout={'watch': '1s', 'rehearse': '1s'}); c.cli('env', 'set', 'bank', 'MARK=bad', '--accept', 'all', '--wait')
packs = lambda: {k for k in c.objects('data/') if '/packs/' in k}
had = packs(); c.cli('cell', 'import', 'bank', 'alice', ledger_file(TMP + '/a.db', 'good', after="INSERT INTO blobs VALUES (3, randomblob(3000000))"))
good, pack = max(((c.s3('GET', k)[1], k) for k in packs() - had), key=lambda p: len(p[0])); time.sleep(2)
if not CONTROL: assert c.s3('DELETE', pack)[0] < 300
for p in glob.glob(c.dir + '/host*/**', recursive=True):
    if os.path.isfile(p) and os.path.getsize(p) == len(good): os.remove(p)
[c.kill(n['pid']) for n in c.nodes()]; time.sleep(8); r = c.req('GET', '/alice/log'); say(r[:2]); assert r[0] == (200 if CONTROL else 503), r
c.cli('rollback', 'bank', '--wait', '--timeout', '70s'); c.post('/bob/add?id=x'); assert c.log('bob') == ['x']
new = ledger_file(TMP + '/b.db', 'new')
codes = [c.show('cell', *a, timeout=80).returncode for a in [('import', 'bank', 'alice', new, '--replace'), ('delete', 'bank', 'alice', '--yes')]]
verdict(not any(codes), f'replacing and deleting the cell exited {codes}')
