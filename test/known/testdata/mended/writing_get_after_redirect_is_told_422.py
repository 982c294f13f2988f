#!/usr/bin/env python3
"""A saved form answers 303, and the GET that follows with the same key writes too. That must not end in 422. CONTROL=1: the GET only reads."""
from rig import *
c, key = Cluster(8080, '--hosts', '1'), {'Idempotency-Key': 'order-17'}; c.fleet(app())
assert c.req('POST', '/a/form', json.dumps([put(1, 1)]), key)[0] == 303
status = c.req('GET', '/a/page', json.dumps([sql('SELECT 1') if CONTROL else put('seen', 1)]), key)[0]
verdict(status == 200, f'the form was saved, and its page got {status}')
