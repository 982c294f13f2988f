# GATE15: One large, busy cell holds every release

**Found by** an independent tester of rollouts (a model).

**How it showed.** With default settings, a cell of 400 MB got 20 writes a second, beside 1,000 tiny ones on the same route. A sound release waited for a person, since its "comparison did not finish (every route)".
That happened in 3 of 3 runs, and not with a cell of 10 MB.

It also emptied another test. The script of a large backfill (K4.3) passed, since no cell moved. That script now turns the comparison off, and fails if the release does not go through.

**Cause.** The cell's size was a wrong guess, since such a cell is skipped. The request that had first filled it was a sample, with the cell still empty. It writes 40 MB, and its outcome has those twice, as pages and as rows.
A supervisor passes on no answer of over 64 MiB. The holder took that for a process that had failed, and broke off its round, in each try.

**Fix.** A table's rows travel only up to 4 MiB, with 128 bytes counted for each value. Beyond that the sealed process sends their number, a sum for each column and for the keys of its JSON, and a sum of whole rows.
A write of over 48 MiB is skipped like a cell that is too large. If only the new release makes one, that is a difference. A holder asks for both, since one of 0.4.0 would take the missing rows for none.

A migration's trial also counted as having found nothing to do if the new release's run was skipped. It now keeps its reason.

**Cost.** A number in JSON must keep its spelling. These first sums also [let bad releases pass](bug-sums-hide-a-wiped-document.md), and were replaced.

**Tests.** `TestAWriteThatNoAnswerHasRoomForIsSkipped` and `TestTheRowsOfALargeWriteDoNotReachTheHolder` failed before. `TestALargeWriteIsComparedByItsSums` has what the sums show. The tester's script failed before, and passes.
