# A delivered message still filled its cell

**Found by** an independent tester of the clients (a model).

**How it showed.** A client had read a message of 6 MiB. A minute later, a write of 5 MB to that cell of 10 MiB got 507.

**Cause.** The outbox keeps its last row so that numbers go on rising, and kept its data too.

**Fix.** Once every socket has had that row, a trim empties it.

**Cost.** None.

**Test.** `TestADeliveredMessageTakesNoRoom`.
