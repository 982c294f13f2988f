#!/usr/bin/env python3
# A quiet fleet's one node is killed. Later the leading controller is killed. A release that deletes rows follows. CONTROL=1 spares the leader.
from lib import *
c = start(27000, cells=3, rollout={'watch': '2s'}); assert c.req('POST', '/u0/tidy')[0] == 200; time.sleep(int(os.environ.get('WAIT', 12)))
assert c.signal(c.nodes()[0]['pid'], signal.SIGKILL); time.sleep(8)
if not CONTROL:
    ps = [p for p in c.js('ps') if p['role'] == 'controller']; say(ps)
    assert c.signal([p for p in ps if 'lead' in json.dumps(p)][0]['pid'], signal.SIGKILL); time.sleep(10)
code = deploy(c, 'v2 overtidy'); c.req('POST', '/u0/tidy')
verdict(code == 1, f'{brief(c)} rows: {c.req("GET", "/u0/notes")[1]}')
