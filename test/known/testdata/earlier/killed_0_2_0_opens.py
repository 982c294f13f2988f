#!/usr/bin/env python3
# A cluster of 0.2.0 on a slow store is killed under writes (WHEN=writes), or in a resize, a rollout, a failover or (by default) a large import, which CONTROL=1 lets end. Nothing is put back. Every cell must open whole after the upgrade.
import re, rig
from rig import *
rel = os.environ.get('RELEASED', 'fa2ef7c'); keep = os.environ.get('PROGRAMS', TMP); old_sluice, old_app = f'{keep}/{rel}-sluice', f'{keep}/{rel}-app'
if not os.path.exists(old_app):
    old = TMP + '/old'; os.makedirs(old); subprocess.run(f'git archive {rel} | tar -x -C {old}', shell=True, check=True)
    subprocess.run(['go', 'build', '-buildvcs=false', '-o', old_sluice, './cmd/sluice'], cwd=old, check=True)
    os.chdir(old); rig.CHECKOUT = old; shutil.copy(gobuild('old-ledger', APP_SOURCE), old_app); os.chdir(CHECKOUT)
bad = []
for when in os.environ.get('WHEN', 'import').split():
    rig.SLUICE = old_sluice; c = Cluster(18367); c.apply(nodes=3); c.cli('deploy', 'bank', old_app, '--wait')
    cells = [f'u{i}' for i in range(300)]; acked = collections.defaultdict(dict); over = False
    def put(x, k):
        d = os.urandom(random.choice([50, 50, 200000]))
        if c.put(x, k, d, timeout=10)[0] == 200: acked[x][k] = d
    def load(t):
        for i in range(10**5):
            if over: return
            put(random.choice(cells), t * 10**5 + i + 10); time.sleep(.05)
    pmap(lambda x: put(x, 1), cells); c.cli('env', 'set', 'bank', 'X=1', '--wait'); pmap(lambda x: put(x, 2), cells)
    states = lambda: [c.s3('GET', k)[1] for k in c.objects('data/') if '/nodes/' in k or k.endswith('state')]
    trimmed = lambda: [int(re.findall(rb'"trim":(\d+)', b)[0]) for b in states() if b'sealed' not in b]; end = time.time() + 70
    while time.time() < end and sum(map(bool, trimmed())) < 3: pmap(lambda x: c.req('POST', f'/{x}/op?id=k&a=1&b=2&n=3'), cells, 3)
    say('trim marks:', trimmed()); assert sum(map(bool, trimmed())) >= 3
    ts = [threading.Thread(target=load, args=(t,), daemon=True) for t in range(24)]
    assert c.s3('PUT', '/_sluice/faults', body=b'{"latency":300000000}')[0] < 300; [t.start() for t in ts]; time.sleep(float(os.environ.get('LOAD', 3)))
    packs = lambda: {k for k in c.objects('data/') if '/packs/' in k}; had = packs()
    if when == 'failover': c.signal(c.nodes()[0]['pid'], 9)
    if when == 'resize': c.apply(nodes=2)
    if when == 'rollout': c.cli('env', 'set', 'bank', 'X=2', '--wait=false')
    if when == 'import':  # a large import, which is never acknowledged
        f = sqlite3.connect(TMP + '/big.db'); f.executescript('CREATE TABLE extra(x); INSERT INTO extra VALUES (randomblob(5040000))'); f.close(); over = True; [t.join() for t in ts]; time.sleep(3); had = packs()
        c.s3('PUT', '/_sluice/faults', body=b'{"latency":1500000000}')
        files = lambda: set(subprocess.run(['find', c.dir, '-type', 'f', '-size', '+4900k', '-size', '-5000k'], capture_output=True, text=True).stdout.split()) - {x for x in glob.glob(c.dir + '/**/*upload*', recursive=True)}; before = files()
        files = lambda all=files: {x for x in all() if '/store' in x}
        p = subprocess.Popen([old_sluice, '--context', c.dir + '/context.json', 'cell', 'import', 'bank', 'big', TMP + '/big.db']); pids = c.pids(); end = time.time() + 20
        while time.time() < end and not files() - before: time.sleep(.05)
        say(files() - before); time.sleep(float(os.environ.get('AFTER', .8))); os.environ.get('CONTROL') and p.wait(); [c.signal(x, 9) for x in pids]; p.kill(); packs = lambda: {'-'}
    pids = c.pids(); end = time.time() + 60
    while time.time() < end and not (new := packs() - had): pids = c.pids()
    for p in pids: c.signal(p, 9)
    os.kill(c.up.pid, 9); [c.signal(p, 9) for p in c.pids()]; over = True; [t.join() for t in ts]; c.stop()
    rig.SLUICE = SLUICE; c.start(); c.local = threading.local(); r = c.cli('deploy', 'bank', APP, '--upgrade', '--wait', '--timeout', '40s', ok=False)
    say('large packs:', [k for k, n in c.objects('data/').items() if '/packs/' in k and n > 4900000])
    if when == 'import': say(c.cli('cell', 'query', 'bank', 'big', 'SELECT count(*) FROM extra', ok=False, timeout=20))
    def check(x):
        for k, d in acked[x].items():
            r = c.req('GET', f'/{x}/blob?a={k}', timeout=3)
            if r[:2] != (200, d): return x, r[0], r[1][:60]
    wrong = [w for w in pmap(check, cells, 32) if w]; say(when, len(had), 'packs,', len(new), 'new; deploy exit', r.returncode, sum(map(len, acked.values())), 'writes;', len(wrong), 'cells wrong', wrong[:2])
    if wrong or r.returncode: bad.append(when); say(r.stderr[-500:], c.cli('status', 'bank', ok=False).stdout)
    c.stop(); shutil.rmtree(c.dir)
verdict(not bad, f'did not open: {bad}')
