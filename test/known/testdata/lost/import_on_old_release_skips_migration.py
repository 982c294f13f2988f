#!/usr/bin/env python3
# importing.md refuses a file that "lacks a table, column, index, view or trigger that the migrations make", unless --force is given.
# The same files, whose user_version is one too high, are imported while a rollout stands at 50%. CONTROL=1 lets it finish first.
from rig import *
c, cells = Cluster(), [f'u{i}' for i in range(20)]; c.fleet(app()); os.mkdir(d := TMP + '/tenants'); [ledger_file(f'{d}/{x}.db', 'good', after='PRAGMA user_version=2') for x in cells]
c.apply(env={'MIGRATIONS': 'CREATE TABLE tags(tag TEXT)'}, rollout={'watch': '0s', 'stages': [{'percent': 50, 'manual': True}]}); assert until(lambda: 'waits for an operator' in state(c), 60)
def finish(): c.cli('rollout', 'promote', 'bank'); settled(c, 2)
if CONTROL: finish()
c.show('fleet', 'import', 'bank', d, n=500)
if not CONTROL: finish()
broken = [x for x in cells if c.req('POST', f'/{x}/sql', 'SELECT * FROM tags')[0] != 200]
verdict(not broken, f'{len(broken)} of 20 files were taken without --force, and their cells lack the table for good')
