#!/usr/bin/env python3
# No fault. GET /price?fixed is 100, and 900 in the new release, in every run. Ten other samples of the route have a price that varies.
# K2.9 says that it takes noise in dozens of samples to hide that. CONTROL=1: there are two.
from lib import *
c = start(27800, cells=4, nodes=1, rollout={'watch': '2s', 'rehearse': '5s'})
assert c.req('GET', '/u0/price?fixed=1')[0] == 200
for i in range(2 if CONTROL else 10): assert c.req('GET', f'/u{i // 3}/price?{"abc"[i % 3]}=1')[0] == 200
code = deploy(c, 'v2 dearer')
verdict(code == 1, f'deploy exited {code}; comparison {json.dumps(comparison(c))[:130]}; answer {c.req("GET", "/u0/price?fixed=1")[1]}')
