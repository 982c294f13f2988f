"""A cluster of separate roles, each of 870be305 or of the checkout in the current folder, for the cases beside this file."""
import atexit, collections, concurrent.futures as cf, glob, hashlib, hmac, http.client, json, os, random, re, shutil, signal, socket, sqlite3, subprocess, sys, tempfile, threading, time, traceback, urllib.parse
CHECKOUT, HERE, RELEASED = os.getcwd(), os.path.dirname(os.path.abspath(__file__)), '870be305'
CONTROL, TMP, T0 = os.environ.get('CONTROL') == '1', tempfile.mkdtemp(prefix='s'), time.time()
BIN = os.environ.get('PROGRAMS', TMP)  # a folder that keeps the programs from one run to the next
os.environ['AWS_EC2_METADATA_DISABLED'] = 'true'
clusters = []
def say(*a): print('[%6.1f]' % (time.time() - T0), *a, flush=True)
def cleanup():
    for c in clusters: c.stop()
    if not os.environ.get('KEEP'): shutil.rmtree(TMP, ignore_errors=True)
def failed(*e): traceback.print_exception(*e); cleanup(); say('SET-UP FAILED'); os._exit(2)
atexit.register(cleanup); sys.excepthook = failed; signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
def verdict(good, text): say('PASS' if good else 'FAIL', text); sys.exit(0 if good else 1)
def tree(old):
    if not old: return CHECKOUT
    if not os.path.exists(TMP + '/old'): os.makedirs(TMP + '/old'); subprocess.run(f'git archive {RELEASED} | tar -x -C {TMP}/old', shell=True, check=True)
    return TMP + '/old'
def sluice(old=False):
    p = f'{BIN}/{"old-" * old}sluice'
    if not os.path.exists(p): subprocess.run(['go', 'build', '-buildvcs=false', '-trimpath', '-o', p, './cmd/sluice'], cwd=tree(old), check=True)
    return p
def app(old=False, name='app'):
    p = f'{BIN}/{"old-" * old}{name}'
    if os.path.exists(p): return p
    d, lib = tempfile.mkdtemp(dir=TMP), tree(old)
    open(d + '/go.mod', 'w').write(open(lib + '/go.mod').read().replace('module sluice.dev/sluice', 'module ledger') + f'\nrequire sluice.dev/sluice v0.0.0\nreplace sluice.dev/sluice => {lib}\n')
    shutil.copy(lib + '/go.sum', d); open(d + '/main.go', 'w').writelines(l for l in open(f'{HERE}/{name}.go.txt'))
    subprocess.run(['go', 'build', '-buildvcs=false', '-trimpath', '-o', p, '.'], cwd=d, check=True, env=dict(os.environ, GOFLAGS='-mod=mod')); return p
def until(f, seconds, every=.1):
    end = time.time() + seconds
    while time.time() < end:
        if (r := f()): return r
        time.sleep(every)
def pmap(f, xs, n=8):
    with cf.ThreadPoolExecutor(n) as p: return list(p.map(f, xs))
def next_second(): time.sleep(1.05 - time.time() % 1); t = time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime()); time.sleep(1); return t
def told(r, n=400): return f'exit {r.returncode}: ' + ' '.join((r.stderr + r.stdout).split())[-n:]
class Cluster:
    def __init__(s, old=False, hosts=2, base=21000, store_flags=(), tls=False):
        s.dir, s.base, s.procs, s.is_old, s.local, s.command = f'{TMP}/c{base}', base, {}, {}, threading.local(), sluice(old); clusters.append(s)
        at = lambda n: f'127.0.0.1:{base + n}'
        subprocess.run([s.command, 'cluster', 'init', '--dir', s.dir, f'--tls={str(tls).lower()}', '--store-access', '--store', at(1), '--controller', at(12), '--controller', at(13), '--gateway', 'http://' + at(0)], check=True, capture_output=True)
        s.ctx = json.load(open(s.dir + '/context.json'))
        s.roles = {'store': ['store', '--listen', at(1), *store_flags]}
        s.roles |= {f'host{i}': ['supervisor', '--listen', at(20 + i), '--node-ports', f'{base + 200 + 100 * i}-{base + 299 + 100 * i}'] for i in range(hosts)}
        s.roles |= {f'ctl{i}': ['controller', '--listen', at(10 + i), '--admin-listen', at(12 + i)] for i in range(2)}
        s.roles['gateway'] = ['gateway', '--listen', at(0), '--peer-listen', at(2), '--stop-delay', '0s']
        s.probe = {name: base + 100 + i for i, name in enumerate(s.roles)}
        s.start('store', old); pmap(lambda name: s.start(name, old), list(s.roles)[1:])
    def start(s, name, old=None, wait=True):
        s.is_old[name] = old = s.is_old[name] if old is None else old
        own = [] if name == 'gateway' else ['--dir', f'{s.dir}/{name}']
        s.procs[name] = subprocess.Popen([sluice(old), *s.roles[name], *own, '--name', name, '--cluster', s.dir + '/cluster.json', '--metrics-listen', f'127.0.0.1:{s.probe[name]}'], stdin=subprocess.DEVNULL, stdout=open(f'{s.dir}/{name}.log', 'a'), stderr=subprocess.STDOUT)
        assert not wait or until(lambda: s.ready(name), 60), name + ' is not ready: ' + open(f'{s.dir}/{name}.log').read()[-1500:]
    def ready(s, name):
        try: c = http.client.HTTPConnection('127.0.0.1', s.probe[name], timeout=2); c.request('GET', '/readyz'); return c.getresponse().status == 200
        except OSError: return False
    def end(s, name, sig=signal.SIGTERM): s.procs[name].send_signal(sig); s.procs[name].wait(60)
    def restart(s, name, old=None, sig=signal.SIGTERM):
        s.end(name, sig); s.start(name, old)
        if name == "gateway": s.local = threading.local()
    def leader(s): return until(lambda: next((p['name'] for p in s.js('ps') if p.get('leader')), None), 30)
    def upgrade_roles(s):  # in the order of docs/upgrading.md
        leader = s.leader()
        for name in [n for n in s.roles if n not in (leader, 'gateway')] + [leader, 'gateway']: s.restart(name, False)
        s.command, s.local = sluice(), threading.local(); s.leader()
    def pids(s):  # only this cluster's processes
        def mine(pid):
            try: return s.dir + '/' in open(f'/proc/{pid}/cmdline').read() + os.readlink(f'/proc/{pid}/exe') + os.readlink(f'/proc/{pid}/cwd')
            except OSError: return False
        return [int(p) for p in os.listdir('/proc') if p.isdigit() and int(p) != os.getpid() and mine(p)]
    def kill(s, pid, sig=signal.SIGKILL):
        try: pid in s.pids() and os.kill(pid, sig)
        except OSError: pass
    def stop(s):
        for p in s.procs.values(): p.kill(); p.wait()
        for _ in range(3):
            for pid in s.pids():
                try: os.kill(pid, signal.SIGKILL)
                except OSError: pass
            time.sleep(.1)
    def spawn(s, *a, old=None): return subprocess.Popen([s.command if old is None else sluice(old), '--context', s.dir + '/context.json', *map(str, a)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, errors='replace')
    def cli(s, *a, ok=True, stdin='', timeout=150, old=None):
        p = s.spawn(*a, old=old)
        try: out, err = p.communicate(stdin, timeout)
        except subprocess.TimeoutExpired: p.kill(); out, err = p.communicate(); err += ' (timed out)'
        r = subprocess.CompletedProcess(a, p.returncode, out, err)
        if ok and r.returncode: raise RuntimeError(f'{a}: {told(r, 1500)}')
        return r
    def show(s, *a, n=600, **kw): r = s.cli(*a, ok=False, **kw); say('sluice', *a, '->', told(r, n)); return r
    def js(s, *a): return json.loads(s.cli('--json', *a).stdout)
    def apply(s, name='bank', **spec): s.cli('apply', '-f', '-', stdin=json.dumps({'name': name, 'nodes': 2, 'rollout': {'watch': '0s'}, **spec}))
    def fleet(s, program, name='bank', **spec): s.apply(name, **spec); s.cli('deploy', name, program, '--wait')
    def nodes(s, fleet='bank'): return [p for p in s.js('ps') if p['role'] == 'node' and p.get('fleet') == fleet]
    def req(s, method, path, body=None, headers={}, fleet='bank', timeout=70):
        c = getattr(s.local, 'c', None) or http.client.HTTPConnection('127.0.0.1', s.base, timeout=timeout); s.local.c = c
        try: c.request(method, path, body, {'Host': fleet + ('.previews.localhost' if '.' in fleet else '.localhost'), **headers}); r = c.getresponse(); return r.status, r.read(), r.headers
        except Exception as e: s.local.c = None; return 0, repr(e).encode(), {}
    def post(s, path, body=None, **kw): r = s.req('POST', path, body, **kw); assert r[0] == 200, (path, r[:2]); return r
    def log(s, cell, path='log', **kw): r = s.req('GET', f'/{cell}/{path}', **kw); assert r[0] == 200, (cell, r[:2]); return json.loads(r[1])
    def query(s, cell, sql, *more, fleet='bank'): return s.js('cell', 'query', fleet, cell, sql, *more)['rows']
    def s3(s, method, key, query={}, body=b''):  # the cluster's own store, on loopback, with the key that `cluster init --store-access` gave
        st = s.ctx['store']; host = f'127.0.0.1:{s.base + 1}'; u = urllib.parse
        now = time.strftime('%Y%m%dT%H%M%SZ', time.gmtime()); h = hashlib.sha256(body).hexdigest(); cred = st.get('credentials', st)
        path = key if key.startswith('/') else u.quote('/' + st['bucket'] + '/' + key); q = '&'.join(f'{k}={u.quote(v, safe="")}' for k, v in sorted(query.items()))
        canon = f'{method}\n{path}\n{q}\nhost:{host}\nx-amz-content-sha256:{h}\nx-amz-date:{now}\n\nhost;x-amz-content-sha256;x-amz-date\n{h}'
        scope = f'{now[:8]}/{st.get("region") or "us-east-1"}/s3/aws4_request'; k = ('AWS4' + cred['secretKey']).encode()
        for part in scope.split('/'): k = hmac.digest(k, part.encode(), 'sha256')
        sig = hmac.digest(k, f'AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(canon.encode()).hexdigest()}'.encode(), 'sha256').hex()
        c = http.client.HTTPConnection(host, timeout=60)
        c.request(method, path + ('?' + q if q else ''), body, {'x-amz-date': now, 'x-amz-content-sha256': h, 'Authorization': f'AWS4-HMAC-SHA256 Credential={cred["accessKey"]}/{scope}, SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature={sig}'})
        r = c.getresponse(); return r.status, r.read()
    def objects(s, prefix=''):
        keys = []
        while True:
            st, b = s.s3('GET', '', {'list-type': '2', 'prefix': prefix, **({'start-after': keys[-1]} if keys else {})}); assert st == 200, b
            keys += re.findall(r'<Key>(.*?)</Key>', b.decode())
            if b'<IsTruncated>true' not in b: return keys
    def faults(s, **f): st, b = s.s3('PUT', '/_sluice/faults', body=json.dumps(f).encode()); assert st < 300, b
def ledger_file(path, *ids, before='', after=''):  # another program's file that has the app's one migration
    d = sqlite3.connect(path); d.executescript(before + ';CREATE TABLE log(seq INTEGER PRIMARY KEY, id TEXT, n INTEGER, at DATETIME); CREATE TABLE blobs(k INTEGER PRIMARY KEY, data BLOB); PRAGMA user_version=1;' + after)
    d.executemany('INSERT INTO log(id, n) VALUES (?, 0)', [(i,) for i in ids]); d.commit(); d.close(); return path
