# M7: A dead host could not be forgotten while another had its address

**Found by** an independent tester (a model).

**How it showed.** `cluster forget` said that the host was alive.

**Cause.** It took any answer at that address for the host's.

**Fix.** It asks who listens there. The options are in [readiness.md](readiness.md).

**Test.** `TestADeadHostIsForgottenWhileAnotherHasItsAddress` in `internal/cli/role`.
