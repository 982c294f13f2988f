# GATE15: One large, busy cell holds every release

**Found by** an independent tester of rollouts (a model).

**How it showed.** With default settings, a cell of 400 MB got 20 writes a second, beside 1,000 tiny ones on the same route. A sound release waited for a person, since its "comparison did not finish (every route)".
That happened in 3 of 3 runs, and not with a cell of 10 MB.

It also emptied another test. The script of a large backfill (K4.3) passed, since no cell moved. That script now turns the comparison off, and fails if the release does not go through.

**Cause.** Not traced. **Fix.** None was tried.

**Test.** The script `busy_large_cell_holds_every_release.py` in `test/known`.
