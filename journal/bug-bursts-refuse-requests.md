# D3, D4: A burst of timers or mail had requests refused

**Found by** an independent tester (a model).

**How it showed.** 6,000 timers cost other cells 62% of their writes. 2,000 letters cost their recipient 55% of its reads.

**Cause.** They stood in the same queues as requests.

**Fix.** Other work waits apart, before it takes its cell's turn, and has a floor of an eighth. The options are in
[requests-first.md](requests-first.md).

**Cost and limits.** Such work runs late on a busy node.

**Tests.** `TestABurstOfTimersHasNoRequestRefused` in `internal/node/sched`, `TestABurstOfMailHasNoRequestOfItsRecipientRefused` in
`internal/node/sched`.
