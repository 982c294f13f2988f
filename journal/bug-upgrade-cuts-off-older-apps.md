# KN20: Nothing checked that apps were ready for an upgrade

**Found by** reading (a model). The changelog's first step said that every running app must be at the last version, and nothing checked it. A new leader cannot talk to an older node, gives it up, and cannot start its program again. So one forgotten fleet went down in the middle of an upgrade.

**Fix.** A supervisor, controller or gateway that finds a leader of the last version asks it for the cluster's processes. If any is of the version that this one drops, it exits and names the fleets and roles, before it has written anything.

| option | why not |
| --- | --- |
| A supervisor looks at its own nodes. | A stopped cluster is upgraded with its old nodes still running, and their supervisors must start to end them. |
| The new leader refuses to lead. | By then the supervisors can no longer start those programs. |
| The store checks too. | It serves any version, and its refusal would stop the cluster. |

**What is left.** A preview that is asleep has no process, and the record does not say which version built a program. The leader is asked for 3 s at most, so an upgrade that begins with no leader is not checked.

**Test.** `TestAnUpgradeDoesNotBeginWhileARetiredProgramHasCells`.

A TypeScript app that was bundled with the package of 0.5.0 is not named either. Its node is the host's own command, so it shows as 0.6.0, and a leader of 0.6.0 does not pass on what its guests speak. A new host refuses that bundle when it next starts a node.
