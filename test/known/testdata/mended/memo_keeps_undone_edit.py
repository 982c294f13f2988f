#!/usr/bin/env python3
"""A memo is loaded by JOIN ... USING before a savepoint, in which the handler changes the joined table and the memo. After ROLLBACK TO, Memo must load it again.
CONTROL=1: the same join, with ON."""
from rig import *
c = Cluster(8080, '--hosts', '1')
c.fleet(app(), env={'MIGRATIONS': "CREATE TABLE prices(item PRIMARY KEY, price); CREATE TABLE cart(item); INSERT INTO prices VALUES ('a', 5), ('b', 70); INSERT INTO cart VALUES ('a')"})
q = 'SELECT sum(price) FROM prices JOIN cart ' + ('ON cart.item = prices.item' if CONTROL else 'USING (item)')
total = c.must('a', step('memo', q), step('exec', "SAVEPOINT s; INSERT INTO cart VALUES ('b')"), step('memo', q, n=70), step('exec', 'ROLLBACK TO s'), step('memo', q))[-1]
verdict(total == 5, f'the cart is worth 5, and the memo says {total}')
