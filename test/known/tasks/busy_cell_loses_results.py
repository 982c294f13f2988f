#!/usr/bin/env python3
# "A busy cell delays a result, but does not lose it." A cell has 150 tasks when a rollout moves it. Each ends within its grace (20 s), with four parts (30 ms each).
# 25 clients keep the cell busy with handlers of 100 ms. CONTROL=1: no such clients.
from rig import *
source = open(HERE + '/app.go.txt').read().replace('for range s.N {\n\t\t\t\tif err := sluice.Progress', '''for _, err := os.Stat(s.SQL); err != nil; _, err = os.Stat(s.SQL) {
time.Sleep(100 * time.Millisecond) // Another service has not answered yet.
}
for range s.N {\n\t\t\t\tif err := sluice.Progress''')
assert 'os.Stat' in source
v1, v2 = gobuild('v1', source), gobuild('v2', source.replace('it fails', 'it has failed'))
c = Cluster(28490, '--hosts', '1'); c.fleet(v1, limits={'grace': '20s'}); flag = TMP + '/answered'; N = int(os.environ.get('N', 150))
def must(*steps):
    while (r := c.do('a', *steps))[0] != 200: time.sleep(.5)
    return r[1]
must(*[dict(call='task', name=f't{i}', n=4, payload='sleep 30', sql=flag) for i in range(N)])
c.cli('deploy', 'bank', v2)
while c.req('GET', '/a/count')[2].get('Sluice-Release') != '2': time.sleep(.1)
say('moved'); done = False; seen = collections.Counter()
def client():
    while not done:
        st = c.do('a', dict(call='sleep', ms=100))[0]; seen[st] += 1; st == 200 or time.sleep(.5)
for _ in range(0 if CONTROL else 25): threading.Thread(target=client, daemon=True).start()
time.sleep(10); open(flag, 'w').close(); say('the tasks end'); time.sleep(45); done = True
for _ in range(90):
    e = dict(must({'query': 'SELECT kind, count(*) FROM events GROUP BY 1'}) or [])
    if e.get('result', 0) + e.get('error', 0) == N: break
    time.sleep(1)
say(e, dict(seen), must({'query': "SELECT DISTINCT data FROM events WHERE kind = 'error'"}))
verdict(e.get('result') == N, f'of {N} tasks that ended within their grace, {e.get("error", 0)} were reported lost')
