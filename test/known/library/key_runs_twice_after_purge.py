#!/usr/bin/env python3
# For ten minutes a repeat with the same Idempotency-Key must run nothing, also if the cell has been purged since and its name is gone.
from rig import *
c = Cluster(26090); c.fleet()
refund = json.dumps([{'call': 'mail', 'name': 'billing', 'payload': 'refund'}])
send = lambda: c.req('POST', '/user/do', refund, {'Idempotency-Key': 'close'})[0]
say('first:', send()); time.sleep(3)
c.cli('cell', 'delete', 'bank', 'user', '--yes', *([] if CONTROL else ['--purge', '--wait']))  # The control only deletes.
if CONTROL: time.sleep(60)
say('the repeat:', send()); time.sleep(3)
refunds = c.query('billing', 'SELECT count(*) FROM events')[0][0]
verdict(refunds == 1, f'{refunds} refunds for one key')
