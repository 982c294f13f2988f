#!/usr/bin/env python3
# OnClose runs within three minutes of a gateway's death, even if the cells move just before that.
from clients import *
c = Rig(); N = 20
sockets = [WS(c.port, f'/room{i}/ws?echo&tell=online&name=u{i}') for i in range(N)]
for s in sockets: s.send(b'hello'); assert s.recv()[0] == 1
for p in c.of('gateway'): c.signal(p, signal.SIGKILL)
died = time.time(); time.sleep(105)
if not CONTROL: c.cli('env', 'set', 'bank', 'A=1', '--wait'); say('a rollout has ended')
told = lambda: len(c.log('online', 'mail'))  # Each OnClose mails this cell, so the rooms themselves are not touched.
until(lambda: time.sleep(2) or told() == N, 200 - (time.time() - died))
verdict(told() == N, f'{told()} of {N} OnClose calls had run {time.time() - died:.0f} s after the gateway died')
