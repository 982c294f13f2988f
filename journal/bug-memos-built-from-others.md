# Three more faults of TypeScript's memos

[Rules](memos-and-savepoints.md) have since replaced what follows, and closed what it leaves open.

**Found by** an independent tester of the memos' fixes (a model), on real processes. Version 0.4.0 has all three. All are open, and no fix was built: they were found last, and each of the
[earlier changes to memos](bug-memo-outlives-savepoint.md) had needed several rounds of testing.

| id | how it showed | cause, by reading | script in `test/known` |
| --- | --- | --- | --- |
| DATA62 | A `transactionSync` changed a memo and threw before it wrote a row. An index that closed over that memo kept the change, and -402 was saved in place of 98. | The guest forgets only the keys of this run, and their recorded sources. With no row written, the node forgets nothing. | `guests/failed_transaction_leaves_an_index.py` |
| DATA63 | In 2 to 5 of 50 concurrent reads, a row from an index was not in the list that the index was built from. | Readers' values move between guests one by one, so the index outlives its list. | `guests/readers_index_has_other_objects.py` |
| SERVE44 | Two reads in two guests asked for one memo of 2 MB a thousand times each, and got 500. | A reader's value is in one guest at a time, so each use takes it from the other, and a busy guest frees nothing. | `guests/readers_of_one_key.py` |

One build between 0.4.0 and this one loaded that memo 400 to 530 times but answered 200, in 2 of 2 runs. That is too few runs to tell from chance.

The likely cure for the last two is a copy of the readers' values in each guest. For the first, a failed `transactionSync` could drop all of the cell's values, which would make DATA61 more common.
