# DATA18: A `gap` that had been sent hid later refusals

**Found by** an independent tester of work across cells (a model).

**How it showed.** With a small `limits.cell`, a consumer got a `gap` and read the cell afresh. The next `Emit` was refused too, and nothing told of it.

**Cause.** A refusal adds no gap if the last entry is one. A full outbox fitted in one POST, so that gap could have left already.

**Fix.** A gap that would end its cell's share of a POST waits until the entries before it are taken. By then the outbox has room, so it stands for no further refusal.

**Options.** A gap for each refusal has no bound. Renumbering the gap would leave holes in `seq`.

**Test.** `TestAGapLeavesOnlyOnceItStandsForNoFurtherRefusal`.
