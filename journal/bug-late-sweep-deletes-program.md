# A paused leader's sweep could delete a program that the next had deployed

**Found by** reading the source (a model). It was shown in a test, not on real processes.

**How it would show.** A program has been unused for an hour. The leader checks that it leads, and is paused. Its successor deploys that program, which is still stored. The deletion then lands,
and no host that lacks the program can start a node until it is deployed again.

**Cause.** A deletion has no condition, so no check before it can fence it.

**Fix.** The sweep reads each program before it deletes it, and checks afterwards. Unless the deletion is known to be over while its term is still confirmed, it puts the program back. A later sweep tries again.

That left the program missing for the moment in between, and for good if the old leader died just then or its deletion was held up in the network. So the sweep now saves a copy under
`spares/DIGEST/` first, with a random name that no other deletion has, and deletes that only when it need not put the program back. A host that does not find a program reads a spare.

| option | verdict |
| --- | --- |
| Delete with `If-Match`. | The key is the content's hash, so a new upload has the same ETag. |
| Give each upload a key of its own. | Supervisors of fa2ef7c fetch only `programs/DIGEST`. |
| Let a later sweep delete the spares that stay. | No time is long enough to rule out a paused leader. |
| Check closer to the deletion. | A pause can come after any check. |

**Cost.** One read and one write of each program that is swept. A spare stays for good if its leader dies or is replaced in mid-deletion, or the deletion fails. A supervisor of fa2ef7c reads no spares.

**Tests.** `TestALateSweepLeavesTheNextLeaderItsProgram`, `TestALateSweepThatDiesLeavesASpare`, `TestAProgramThatALateSweepHasDeletedComesFromItsSpare`.
