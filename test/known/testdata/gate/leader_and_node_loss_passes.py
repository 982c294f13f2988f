#!/usr/bin/env python3
# The node and the leading controller, as on one machine, are killed 3 s into the comparison of a release that deletes rows. It must wait.
# CONTROL=1 kills only the node.
from lib import *
c = start(26000, cells=20, rollout={'watch': '5s'}); Traffic(c)
assert set(pmap(lambda i: c.req('POST', f'/u{i}/tidy')[0], range(20))) == {200}
ps = c.js('ps'); victims = [p for p in ps if p['role'] == 'node' or p['role'] == 'controller' and 'lead' in json.dumps(p) and not CONTROL]; assert len(victims) == 2 - CONTROL, ps
c.cli('deploy', 'bank', prog('v2 overtidy')); time.sleep(3); say(brief(c))
for p in victims: assert c.signal(p['pid'], signal.SIGKILL)
settled(c, 200); pmap(lambda i: c.req('POST', f'/u{i}/tidy'), range(20)); held_back(c)
