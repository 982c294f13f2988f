#!/usr/bin/env python3
# A fleet has served POST /tidy. While it is idle, a variable is set, which makes release 2. The cluster is restarted. A release that deletes rows follows.
# CONTROL=1: no restart.
from lib import *
c = start(27700, cells=3, rollout={'watch': '2s'}); assert c.req('POST', '/u0/tidy')[0] == 200; time.sleep(8)
c.cli('env', 'set', 'bank', 'COLOUR=blue'); until(lambda: status(c)['release'] == 2, 10); assert settled(c).get('done'); say(comparison(c))
if not CONTROL: c.stop(); c.start()
time.sleep(5)
code = deploy(c, 'v2 overtidy'); c.req('POST', '/u0/tidy')
verdict(code == 1, f'deploy exited {code}; comparison {json.dumps(comparison(c))[:120]}; rows {c.req("GET", "/u0/notes")[1]}')
