#!/usr/bin/env python3
# On S3, no write is acknowledged once the bucket has been emptied under a running cluster. CONTROL=1 leaves the bucket alone.
from s3rig import *
c = S3Cluster(27800, '--hosts', '1'); c.fleet(nodes={'min': 1, 'max': 1}); assert c.put('a', 1, b'before')[0] == 200
nodes = [p for role, _, p in c.procs() if role == 'node']; keys = list(c.objects(''))
[c.signal(p, signal.SIGSTOP) for p in nodes]  # so that the emptying is one step to the node
if not CONTROL: pmap(lambda k: c.s3('DELETE', k), keys, 32)
got = []; t = threading.Thread(target=lambda: got.append(c.put('a', 2, b'after')[0])); t.start(); time.sleep(.05)
[c.signal(p, signal.SIGCONT) for p in nodes]; t.join()
verdict(CONTROL or got != [200], f'a write that was sent after the bucket was emptied got {got}')
