# K1.4: A jump of two clocks deleted history and previews

**Found by** the author of [the cluster's clock](one-clock.md) (a model). The manual had made it an assumption.

**How it showed.** In the simulation, the store's clock and the leader's went ten days ahead. A preview of three minutes was deleted within a second, and a state of a few minutes ago was outside the history. On one machine, one wrong clock does that.

**Cause.** Expiry went by the cluster's date, which follows those two clocks.

**Fix.** The date still follows them, since a real pause looks the same. But the leader remembers each stretch of over a minute that its monotonic clock did not count (`clock.Jumps`). The list travels with the time, to the nodes and through the seat to the next leader.
History, previews, the list of restores, the audit trail, and the keys of previews and of purged cells expire only by the time outside those stretches. A node keeps the jumps that it has heard of, since it stays ahead after the leader's clock is reset.

| option, on paper | why not |
| --- | --- |
| Refuse the jump | After every real pause or stop, all commits would be misdated. |
| Hold expiry for a fixed time | A clock that stays wrong for longer deletes as much. |
| Keep one total of all jumps | Each stop of a cluster would lengthen its history for good. |

The first version kept the history, but the leader still refused to restore from it. Its checks now reach as far back as the nodes'.

**Cost.** A time without a leader cannot be told from a jump, so what came before it is kept that much longer. Each remembered jump adds 24 bytes to an order.

**Limits.** The latest 16 jumps are remembered. An app that links 0.4.0 expires history as before. The date itself stays ahead until it is reset, and what else goes by dates still comes early: timers, and the ends of tokens.
A leader that finds no time in the seat has nothing to jump from. That is so after 0.3.0, after a reset, and if the very first leader dies within half a second, as it did in the first draft of the preview's test.

**Tests.** `TestAJumpOfTheClustersClockDeletesNoHistory`, `TestAJumpOfTheClustersClockEndsNoPreview`, `TestJumpsCountTowardsNoLifetime`.
