# M6: Four untruths of the dashboard

**Found by** an independent tester (a model).

**How it showed.** With a revoked token, fleets stayed green. A slow link was taken for silence. A reason began with "promoted". Nothing said that
writes remain after a rollback.

**Cause.** A refusal left the old page in place, one timer covered three round trips, reasons began with their gate's name, and the writes were not
counted.

**Fix.** The page is cleared, the timer follows the link, the name is left out, and a rollback leads to its restore. The options are in
[orders-once.md](orders-once.md).

**Tests.** `TestARevokedTokenLeavesNothingOnThePage` in `internal/controller/admin`, `TestASlowLinkIsNoSilence` in `internal/controller/admin`,
`TestAReasonDoesNotBeginWithItsGatesName` in `internal/controller/admin`, `TestTheDashboardLeadsFromARollbackToItsRestore` in `test/e2e`.
