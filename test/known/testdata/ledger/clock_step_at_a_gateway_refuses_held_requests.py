#!/usr/bin/env python3
# One gateway's clock is a minute behind. A host is lost, and requests wait for the failover. Half a second into that, the clock is set right. They must be held for 20 s, and answered.
# CONTROL=1 leaves the clock as it is.
from netrig import *
import clocks
c = Net(hosts=3, tls=False); K = clocks.Clocks(c); K.set('gw1', -60); c.fleet(nodes=1); post = lambda i: c.req('POST', f'/c{i}/op?id=x&kind=add'); assert all(r[0] == 200 for r in pmap(post, range(10)))
c.kill(c.nodes()[0][0], 1e6, nodes=True); time.sleep(.2); t = time.time(); CONTROL or threading.Timer(.5, K.set, ['gw1', 0]).start()
got = collections.Counter((r[0], r[2].get('Sluice-Error')) for r in pmap(post, range(10))); verdict(set(got) == {(200, None)}, f'after {time.time() - t:.1f} s: {dict(got)}')
