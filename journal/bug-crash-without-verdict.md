# R6: A panic gave no verdict after a leader or a supervisor had restarted

**Found by** an independent tester of the controller (a model).

**How it showed.** A node of the new release panicked, and the release was completed.

**Cause.** For 10 s a new leader took any exit of a node that it had not started for the result of an earlier leader's fence, and it ignored one from before its time. A restarted supervisor is not
the parent of its nodes, cannot get their status, and reported every exit as a kill.

**Fix.** Both look at the node's last words. A panic or a fatal error is no fence, and is a crash whoever started the node. A supervisor that has no status reports a crash if the log ends in the
stack that the Go runtime prints with those.

That left an app's `os.Exit` uncounted in both situations, as a tester of the fix (a model) showed.

- A restarted supervisor now asks the kernel. `/proc/PID/stat` has the status until the process is reaped, and its pidfd from then on, since Linux 6.15.
- The library begins its own last line with `sluice: `, as fa2ef7c's does, and a fenced node ends that way. So a new leader takes any other last words for the app's doing. An exit from before its time
  counts once a lease names the node. Counting all of those would turn one failed start, which is no verdict, into a crash.

**What remains:** an `os.Exit` while the host has no supervisor cannot be told from a kill. Nor, mostly, can one after a supervisor's restart on Linux before 6.15. Those count once four nodes in a row have died young.
Go runs no hook at an exit, so the cure would be a parent process for each node that outlives supervisors. It was not built: it changes confinement and how nodes are found again.

**Tests:** `TestAPanicIsACrashWhoeverStartedTheNode`, `TestAnExitThatNobodySawIsACrashIfTheLogEndsInAPanic`, `TestARestartedSupervisorTellsAnExitFromAKill`, `TestAnAppsOwnExitIsACrashUnderANewLeader`.
