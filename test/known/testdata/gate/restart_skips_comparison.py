#!/usr/bin/env python3
# The whole cluster is stopped and started again, so every sample is lost. A release that deletes rows follows. CONTROL=1 kills only the node.
from lib import *
c = start(27000, cells=3, rollout={'watch': '2s'}); assert c.req('POST', '/u0/tidy')[0] == 200; time.sleep(12)
if CONTROL: [c.signal(n['pid'], signal.SIGKILL) for n in c.nodes()]
else: c.stop(); c.start()
time.sleep(5)
verdict(deploy(c, 'v2 overtidy') == 1, brief(c))
