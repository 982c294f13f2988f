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

**The rest.** An `os.Exit` while the host had no supervisor still could not be told from a kill. Go runs no hook at an exit, and only a parent is sure to learn a status.

| option | why not |
| --- | --- |
| Count every unseen exit as a crash. | An operator who kills a host's processes would condemn a good release. |
| A shell as each node's parent. | An image may have none. |
| A Go process as each node's parent. | It doubles a host's processes, and adds a program's start to each node's. |
| **One parent for all of a supervisor's nodes.** | It needs a small protocol, to pass descriptors. |

The supervisor starts `sluice-parent`, which starts its nodes, saves each one's status in its folder, and ends with the last of them. If the leader has given the node up
by the time that a supervisor returns, the exit still counts. A node that the library itself ended does not, since it may have lacked its supervisor.

**What remains:** if `sluice-parent` is killed too, the status is lost as before (K2.12). The kernel gives it only to a parent or to the holder of a pidfd, and the node's log is the same after `os.Exit` as after a kill.
With both witnesses dead, a later supervisor can only guess. Guessing a crash is the first option above.

A later try had the node note its own exit. `os.Exit` does run the hooks of `internal/runtime/exithook`, but Go 1.26's linker refuses a program that names them: `invalid reference to internal/runtime/exithook.Add`.
Each app would have to be built with `-checklinkname=0`, and to depend on the runtime's private layout. So it was left out.

**Tests:** `TestAnExitThatNoSupervisorSeesGetsAVerdict`, `TestAnExitWithNoSupervisorIsToldFromAKill`, `TestNodesOutliveTheirParent`, `TestAPanicIsACrashWhoeverStartedTheNode`, `TestAnExitThatNobodySawIsACrashIfTheLogEndsInAPanic`, `TestARestartedSupervisorTellsAnExitFromAKill`, `TestAnAppsOwnExitIsACrashUnderANewLeader`.
