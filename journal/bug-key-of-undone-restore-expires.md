# A cancelled restore ran again under its key

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A job's `fleet restore --key` was cancelled, and undone. The job was retried ten minutes later, and took every cell again with its later writes.

**Cause.** The key of a restore that was not complete ended after ten minutes, so that the same command could finish it. The manual says that a key lasts while its restore is remembered.

**Fix.** It does. Only the key of a restore that failed before it had a plan, and so has changed nothing, still ends.

**Options.** Keeping the key only after an undo mends the tester's case. But a job's retry would still overrule an operator's cancel.

**Cost.** To finish a cancelled or failed restore takes another key, or none.

**Test.** `TestAKeyStandsForItsRestoreWhileThatIsRemembered` in `internal/protocol/fleet`.
