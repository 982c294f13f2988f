#!/usr/bin/env python3
"""A host's disk takes no write for 40 s. Its node's cells are in memory, and must go on after 5 s. Half of the clients' handlers write a line with log.Print.
MODE=panic: the app logs nothing, but one other cell's handler panics once, and another's timer fails. CONTROL=1: neither."""
import os, sys
if not os.environ.get('PRIVATE_DISK'): os.execvpe('unshare', ['unshare', '-m', sys.executable, *sys.argv], dict(os.environ, PRIVATE_DISK='1'))
from rig import *
import collections
MODE = '' if CONTROL else os.environ.get('MODE', 'log')
disk, image = TMP + '/c0/host-1', TMP + '/disk.img'; os.makedirs(disk)
with open(image, 'w') as f: f.truncate(1000 << 20)
subprocess.run(['mkfs.ext4', '-q', '-m', '0', image], check=True); subprocess.run(['mount', '-o', 'loop', image, disk], check=True)
def unmount(): [subprocess.run(a, capture_output=True) for a in (['fsfreeze', '-u', disk], ['umount', '-l', disk])]
atexit.register(unmount)
c = Cluster(8080, '--hosts', '1'); c.fleet(app(), nodes=1)
cells = [f'c{i}' for i in range(10)]
for x in cells + ['odd', 'timed']: c.must(x, put('a', 1))
assert os.path.ismount(disk)
subprocess.Popen(['sh', '-c', 'sleep 2; fsfreeze -f "$0" && sleep 40 && fsfreeze -u "$0"', disk], start_new_session=True, stderr=subprocess.DEVNULL)
end, got, took = time.time() + 45, collections.Counter(), collections.defaultdict(float)
def client(x):
    kind = 'odd' if x == 'odd' else 'logs' if MODE == 'log' and x < 'c5' else 'quiet'
    if x == 'odd':
        if MODE != 'panic': return
        time.sleep(4); c.must('timed', step('timer', 't', step('fail', n=500), n=100)); began = time.time(); say('the panic:', c.do(x, step('panic')), time.time() - began); return
    while time.time() < end:
        began = time.time(); status, body = c.do(x, put('a', began), *[step('log', 'hello')] * (kind == 'logs'))
        got[kind, status if status == 200 else f'{status} {body}'] += 1; took[kind] = max(took[kind], round(time.time() - began, 1)); time.sleep(.2)
pmap(client, cells + ['odd'])
for e in c.js('events', 'notes')[5:]: say(e['message'])
verdict({s for _, s in got} == {200} and max(took.values()) < 10, f'the requests got {dict(got)}, and the longest took {dict(took)} s')
