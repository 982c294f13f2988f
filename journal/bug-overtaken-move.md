# A move that had stood still copied old data over the running cluster

An independent tester (a model) stopped `sluice store move` with `SIGSTOP` in its first pass, as a laptop's sleep would, and ran the command again, as the manual says. The cluster started on the new store, and took writes and a deploy.
Once woken, the first command copied 594 objects from the old store over the new one. After a restart the cluster served nothing.

**Cause.** Each copy was conditional, but only against a write that lands late: on a conflict it read the new ETag and tried again. A move swapped `meta/home` only between its steps, so it learnt too late that it had lost.

**Fix.** Before each attempt to write or delete, the move reads the target's `meta/home`, and stops unless that is still the record which it wrote. A conflict's new ETag is read before that check, so it is never one of the running cluster's.
The same run then ended with `another command has taken this move over`, and all 849 acknowledged writes were there.

| option | why not |
| --- | --- |
| Fail at the first conflict | A late write of the move's own would end it, and deletes have no condition. |
| Watch the record once a second | A woken command copies hundreds of objects in that second. |

**Cost.** One more GET for each object.

**What is left.** No store checks two keys at once. A command that stops between the check and its call still makes that call. A small write then fails on its ETag, unless the key is absent from the target, where it can put back an object that has since been deleted.
A delete or a large upload has no condition. So end a move that hangs, if you can, before you run it again.

## Two more of the kind

- A move that was cancelled while it ran went on to fence the reopened cluster's nodes in each pass. It now checks the old store's record before each.
- After moves from A to B and B to C, and an interrupted one back to B, repeating the first command opened the partial B beside C. It now opens only a target that is arriving from its own source.

**Tests.** `TestAMoveThatAnotherHasOvertakenChangesNothingMore`, `TestAMoveThatHasBeenCancelledFencesNoMoreNodes` and `TestRepeatingAnOldMoveDoesNotOpenThePartOfALaterOne` all failed before.

[A later fix](bug-late-call-of-an-overtaken-move.md) stops the calls that were left.
