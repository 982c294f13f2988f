#!/usr/bin/env python3
# All hosts have the same link. One dies just after its node took MB of writes, so its replacement has to read them before it serves.
# No other host has a fault, so none may be emptied as slow. CONTROL=1 leaves the links unlimited.
from fleetrig import *
c = Net(hosts=int(env('HOSTS', 5)), tls=False); c.fleet(nodes=int(env('HOSTS', 5)), limits={'cores': 2}, noWarmCopies=True); fill(c, 200, 4); there = weigh_down(c, 'host1', 400, int(env('MB', 90)))
time.sleep(8); assert not slow_hosts(c), 'a host is slow already'
load = Load(c, 200, timeout=3); CONTROL or links(c, env('LINK', '16mbit'), env('QUEUE', '200ms')); t = time.time(); c.kill('host1', 1e6, nodes=True)
served = until(lambda: c.req('GET', f'/w{there[0]}/count', timeout=3)[0] == 200, int(env('SECS', 200)), 1); took = time.time() - t; time.sleep(5)
es = events(c, t); show(es); load.stop(); emptied = sorted({h for e in es for h in re.findall(r'empty (host[2-9]), which is slow', e['message'])})
verdict(not emptied, f'sound hosts that were to be emptied: {emptied}; the cells were {"" if served else "not "}served after {took:.0f} s, and {sum("recovering" in e["message"] for e in es)} tries')
