# L6: One `cell delete` deleted twice

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The leader was restarted or paused while the deletion waited at the node. The cell was deleted, written, and deleted again by the
command's own retry, with exit 0: 12 of 12 times.

**Cause.** After every call the server checked again that the fleet's name still had its id. A controller that no longer led answered that with 503, after the
effect. The client took any status for "nothing happened", and the call had no key.

**Fix.**

- Every deletion and import goes under a key, which the client draws unless the operator gives one. So it may be repeated, at the next leader or the next node.
- A call that changes cells checks its fleet's id before the effect, and its success is the answer (`acts` in `admin/roles.go`). That also mends commands of fa2ef7c, which send no key.
- One place decides what a failed call may say (`admin/doubt.go`). A refusal that follows an unanswered attempt says so, and exits 1, not 2. No repeat is sent once the key may have lapsed.

Every other call was read for the same mistake. Changes to a fleet, statements, purges, restores and a backup's writes already had a key. Drains and tokens set a state. Two gaps were closed:
`fleet restore` and `--purge` did not say that they were in doubt, and a restore's repeat was checked as a new request before its key was looked up.

**Options.**

- Only dropping the second check makes the deletion happen at most once. But each change of leader then ends in "may or may not", and the command cannot leave a frozen node (H8).
- Trying with a key, and falling back when an old node refuses it, is unsafe: an earlier attempt may have reached a new node. So the client asks once, beforehand.

**Cost.** One more round trip, and a deleted cell's name stays for the key's 11 minutes. With an app or a controller of fa2ef7c, the call is still sent at most once.

**Tests.** `TestAnOverwriteTakesEffectOnceWhateverFailsAfterIt` and `TestARefusalAfterALostAnswerLeavesTheCallInDoubt`, in `internal/controller/admin`.
