#!/usr/bin/env python3
# Default settings. One cell of about 400 MB gets 20 writes a second, beside 1,000 tiny ones on the same route. A sound release must go through. CONTROL=1: that cell is tiny too.
from stress_rig import *
c = Cluster(23108, '--hosts', '4', '--store-s3-like'); c.fleet(nodes=4, rollout={}, limits={'cores': 2}); each(c, 'POST /c{c}/w', 1000)
for _ in range(env('PARTS', 9)): assert c.req('POST', f'/big/seed?rows={1 if os.environ.get("CONTROL") else env("ROWS", 40000)}&size=1000')[0] == 200
time.sleep(3); l = Load(c, stream('tiny', 'POST /c{c}/w', 1000, rate=200), stream('big', 'POST /big/w', rate=20))
r = timed(c, 'env', 'set', 'bank', 'MIG=light', '--wait', timeout=70); s = c.js('status', 'bank'); say(json.dumps(s['rollout'].get('comparison'))[:1500]); l.stop(); print(c.cli('logs', 'bank', ok=False).stdout[-2500:])
verdict(not r.returncode, f'the command exited {r.returncode}: {s.get("reason")}')
