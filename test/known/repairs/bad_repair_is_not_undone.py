#!/usr/bin/env python3
# "`--before-release N` undoes what release N's code or migrations did to a cell's data" (P202, P204). Release 2's migration fails in an odd cell. Release 3 repairs it in place,
# with a DELETE that also removes good rows from the 10 users' cells. The restore to before release 3 must bring those rows back.
# HOW=mended: release 4 corrects the repair, and then the restore is run.
# HOW=followed: release 2 had a second migration, which changes rows. HOW=two: release 3 repairs two migrations, and the second repair is the bad one. CONTROL=1: none of these.
from rig import *
how = '' if CONTROL else os.environ.get('HOW', 'mended')
c = Cluster(28560); c.fleet(); users = [f'user{i}' for i in range(10)]
M = 'CREATE UNIQUE INDEX one ON log(v)'; BAD = 'DELETE FROM log WHERE rowid NOT IN (SELECT min(rowid) FROM log); ' + M
GOOD = 'DELETE FROM log WHERE rowid NOT IN (SELECT min(rowid) FROM log GROUP BY v); ' + M
N = 'CREATE UNIQUE INDEX two ON log(length(v)) WHERE v LIKE \'x%\''
def release(*migrations, flags=()): c.cli('env', 'set', 'bank', 'MIGRATIONS=' + '|'.join(migrations), '--wait', *flags)
def fail(cell, *values):
    c.cli('cell', 'exec', 'bank', cell, 'INSERT INTO log VALUES ' + ','.join(f"('{v}')" for v in values)); say('the odd cell:', c.q(cell)); time.sleep(4); c.cli('cell', 'delete', 'bank', cell, '--yes')
for u in users + ['odd', 'odd2', 'busy']: c.do(u, log('a'), log('b'))
after = ['UPDATE log SET v = upper(v)'] * (how == 'followed')
release(*[N] * (how == 'two'), M, *after); c.q('busy'); fail('odd', 'a')
if how == 'two': fail('odd2', 'x1', 'x2')
release(*["DELETE FROM log WHERE v = 'x2'; " + N] * (how == 'two'), BAD, *after); assert all(len(c.q(u)) == 1 for u in users)
if how == "mended": release(GOOD, flags=['--force'])
else: say('rollback:', told(c.cli('rollback', 'bank', '--to', 2, '--wait', '--force')))
next_second(); say('query:', c.js('cell', 'query', 'bank', 'user0', 'SELECT v FROM log', '--before-release', 3)['rows'])
say(c.cli('fleet', 'restore', 'bank', '--before-release', 3, '--list').stdout[:700])
say('restore:', told(c.cli('fleet', 'restore', 'bank', '--before-release', 3, '--yes', '--wait')))
lost = [u for u in users if len(c.q(u)) != 2]
verdict(not lost, f'after the restore, {len(lost)} of 10 cells still lack the row that release 3 deleted')
