#!/usr/bin/env python3
# `sluice up` is stopped with Ctrl-C and started again. A sound deploy follows. CONTROL=1: no restart.
from lib import *
c = start(27300, cells=3); time.sleep(8)
if not CONTROL: c.stop(); c.start(); time.sleep(5)
code = deploy(c, 'v2'); say(comparison(c))
if code:
    say('a request:', c.req('GET', '/u0/who')[0]); time.sleep(10); say(brief(c))
    say('the same deploy again, after a request:', deploy(c, 'v2'))
    say('another program:', deploy(c, 'v3'))
verdict(code == 0, f'deploy exited {code}')
