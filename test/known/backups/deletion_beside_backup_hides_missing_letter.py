#!/usr/bin/env python3
# A sender is deleted and used again just as a backup begins, and the backup has its new life. After that backup's restore, a restore of the
# recipient drops the old life's letter and lists nothing. CONTROL=1 waits 3 s between the deletion and the backup.
from rig import *
c = Cluster(24100); c.fleet(nodes=1); c.post('a', 'w?id=0'); c.post('b', 'w?id=0'); t0 = next_second(); c.post('a', 'pay?id=L&to=b')
while 'L' not in c.ids('b'): time.sleep(.2)
time.sleep(1); next_second(); c.post('a', 'del'); c.post('a', 'w?id=new'); time.sleep(3 * CONTROL)
c.cli('backup', 'create', 'bank', TMP + '/b'); next_second(); c.post('a', 'w?id=x'); c.cli('backup', 'restore', 'bank', TMP + '/b', '--replace'); assert c.ids('a') == ['new']
next_second(); r = c.js('cell', 'restore', 'bank', 'b', '--at', t0); time.sleep(3); listed = c.js('fleet', 'restores', 'bank', r['id']).get('letters')
verdict('L' in c.ids('b') or bool(listed), f'b has {c.ids("b")}, and the restore lists {[l["text"] for l in listed or []]}')
