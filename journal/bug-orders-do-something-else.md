# B19, R4: An order did something else, or twice, or vanished

**Found by** an independent tester (a model).

**How it showed.** A second tap on Pause promoted. An order was lost with its leader, or went to the fleet that had just been left. Two bare
promotions passed two stages.

**Cause.** Buttons moved under the finger, every failure counted as a refusal, and an event was a second write.

**Fix.** Buttons stay in place and rest after a press. The page repeats or withdraws an order until its outcome is known. The event is saved with the
change. The options are in [orders-once.md](orders-once.md).

**Cost and limits.** A second manual stage needs `--stage`.

**Tests.** `TestASecondTapOnPauseDoesNotPromote` in `internal/controller/admin`, `TestAnOrderWithoutAnAnswerIsUnknownUntilItHasOne` in
`internal/controller/admin`, `TestNoOrderGoesToTheFleetThatWasLeft` in `internal/controller/admin`, `TestAnOrderHasItsEventAlthoughItsLeaderDies` in
`test/e2e`, `TestARetriedCommandDoesNothingMore` in `test/e2e`.
