# SERVE9: A preview refused entries that it only drops

**Found by** an independent tester of the admitted faults (a model).

**How it showed.** Clients emitted 300 kB a request in one cell of a preview. 67 of 96 requests failed with `ErrFeedFull`.

**Cause.** A preview saved its entries, and dropped them as if it sent them: 256 KiB at a time, each after a proof. A fleet without `feed.url` did the same, and waited for two orders of the leader's each time.

**Fix.** In a preview, `Emit` checks the payload and saves nothing. A fleet without a URL may get one at any moment, so it still saves entries, but drops all that a cell had when it was read.

**Tests.** `TestAPreviewRefusesNoEntry` and `TestAFleetWithoutAConsumerKeepsUpWithABusyCell` fail without their safeguards.
