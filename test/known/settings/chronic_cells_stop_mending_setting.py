#!/usr/bin/env python3
# A fifth of the cells have always failed one route. A bad setting reaches every cell, and the operator unsets it. The fix must go on:
# "cells that always failed do not count". CONTROL=1: no such cells.
from lib import *
c = start(25540, nodes=2, rollout={'watch': '3s', 'rehearse': '0s'})
if not CONTROL: pmap(lambda i: c.req('POST', f'/u{i}/write?id=broken'), range(0, c.n, 5))
reads = Traffic(c, threads=4, pause=.005); time.sleep(4)
c.cli('deploy', 'bank', prog('v2'), '--timeout', '90s'); time.sleep(int(os.environ.get('REST', 65)))
c.cli('env', 'set', 'bank', 'MODE=' + os.environ.get('SETTING', 'badwrites'), '--timeout', '60s'); say(brief(c))
c.apply(nodes=2, rollout={'watch': '10s', 'rehearse': '0s'})
t = Traffic(c, 'POST', 'write'); time.sleep(.5)
r = c.cli('env', 'unset', 'bank', 'MODE', '--timeout', '70s', ok=False); say(r.returncode, r.stdout[-600:], r.stderr[-900:]); until(lambda: status(c).get('verdict'), 30, 1)
w = spread(c, 'POST', 'write'); say(brief(c), dict(w)); say(c.cli('rollout', 'history', 'bank').stdout)
verdict(w['v2'] == 200 and not status(c).get('verdict'), f'{w[500]} of 200 cells fail every write; verdict on the fix: {status(c).get("verdict")}')
