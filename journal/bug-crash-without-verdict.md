# R6: A panic gave no verdict after a leader or a supervisor had restarted

**Found by** an independent tester of the controller (a model).

**How it showed.** A node of the new release panicked, and the release was completed.

**Cause.** For 10 s a new leader took any exit of a node that it had not started for the result of an earlier leader's fence, and it ignored one from before its time. A restarted supervisor is not
the parent of its nodes, cannot get their status, and reported every exit as a kill.

**Fix.** Both look at the node's last words. A panic or a fatal error is no fence, and is a crash whoever started the node. A supervisor that has no status reports a crash if the log ends in the
stack that the Go runtime prints with those.

**What remains:** in those two situations, an app that calls `os.Exit` is not told from a kill or a fence. It counts once four nodes in a row have died young.
Linux gives the status of a process to others than its parent only from 6.15 on.

**Tests:** `TestAPanicIsACrashWhoeverStartedTheNode`, `TestAnExitThatNobodySawIsACrashIfTheLogEndsInAPanic`.
