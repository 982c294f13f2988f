#!/usr/bin/env python3
# The cells of lost nodes come back on a store that takes RATE writes a second, in the order of their arrival. Reads do not queue (N37). CONTROL=1: nor do writes.
from roles import *
import asyncio, re
RATE, gap, free = int(os.environ.get('RATE', 15)), 0, 0
async def message(r):
    head = await r.readuntil(b'\r\n\r\n'); n = re.search(rb'(?i)\r\ncontent-length: (\d+)', head)
    return re.sub(rb'(?i)\r\nupgrade: [^\r]*', b'', head) + await r.readexactly(int(n[1]) if n else 0)
async def serve(r, w):  # a proxy before the store: a queue, which works off a request even if its caller has left
    global free
    ur, uw = await asyncio.open_connection('127.0.0.1', port + 5)
    try:
        while True:
            m = await message(r)
            if not m.startswith(b'GET'): free = max(free, time.time()) + gap; await asyncio.sleep(free - time.time())
            uw.write(m); w.write(await message(ur)); await w.drain()
    except (OSError, EOFError): pass
    finally: w.close(); uw.close()
def prepare(s):
    global port
    port = s.port; s.args['store-1'][2] = f'127.0.0.1:{port + 5}'; loop = asyncio.new_event_loop(); loop.set_exception_handler(lambda *_: None)
    loop.run_until_complete(asyncio.start_server(serve, '127.0.0.1', port + 3, backlog=4096)); threading.Thread(target=loop.run_forever, daemon=True).start()
c = Roles(21120, hosts=3, prepare=prepare); c.fleet(nodes=3); cells = [f'c{i}' for i in range(400)]
assert set(pmap(lambda x: c.put(x, 1, x.encode())[0], cells)) == {200}; pids = [n['pid'] for n in c.nodes()]
if not os.environ.get('CONTROL'): gap = 1 / RATE
time.sleep(10); say('before the loss, a write:', c.put('c0', 2, b'x')[0], 'and the queue is %.1f s long' % max(free - time.time(), 0))
for p in pids[:int(os.environ.get('LOST', 2))]: c.signal(p, signal.SIGKILL)
began, left = time.time(), cells
while left and time.time() - began < 180:
    time.sleep(5); asked = left[:20]
    if all(r == (200, x.encode()) for x, r in zip(asked, pmap(lambda x: c.get(f'/{x}/blob?a=1'), asked, 20))): left = [x for x, r in zip(left, pmap(lambda x: c.get(f'/{x}/blob?a=1'), left, 100)) if r != (200, x.encode())]
    say('some cells are unserved;' if left else 'all are served;', 'the queue is %.0f s long' % max(free - time.time(), 0))
verdict(not left, f'{"some" if left else "no"} cells are unserved {time.time() - began:.0f} s after the nodes were killed')
