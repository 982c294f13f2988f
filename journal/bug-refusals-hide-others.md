# One caller's refusals kept another's out of the audit trail

**Found by** an independent tester of the admitted limits (a model). A job with a revoked token polled the status, a viewer was refused a cell, and the leader was restarted 15 s later. The viewer's refusal was lost.

**Causes.** All callers shared one allowance of saves, so the refusal waited for the next minute's batch. Nothing saved that batch as a controller stopped.

**Fix.** Each token has its own allowance, and a controller saves as it stops. Unknown tokens cannot be told apart, and an allowance for each address would have no bound. So repeats have an allowance apart from new kinds of refusal, and a job that is refused the same thing for ever delays nobody.

**Cost.** A controller may take 2 s longer to stop while the store is away.

**A second fix (LEAK5).** A controller that was killed still lost up to a minute of the refusals of a caller who had used up an allowance. Another tester (a model) showed that with 30 in a row.
One pace had bounded both the objects that are kept and the writes. Now the allowance bounds only objects: a refusal beyond it is added to the latest batch, which is written again. Its caller is answered once that is done.

The first pace for writes, five a second after 20, held the test of every route and role up for minutes, so it now begins after 2,000. A flood costs five writes a second.
A caller waits 0.5 s at most, since a standby gives the leader 0.75 s. So a controller that is killed while its store is away or that slow loses the refusals that it could not save.

**Tests.** `TestARefusalIsSavedAtOnceBesideAJobThatIsRefusedAllTheTime`, `TestAControllerThatStopsSavesTheRefusalsThatWait`, `TestARefusalIsInTheStoreBeforeItsCallerHearsOfIt`.
`TestLEAK5ARefusalIsOnlyInMemoryWhileTheStoreHangs` shows what is left.

## The rest of LEAK5

A refusal that the store has not taken in 0.5 s is now written to the controller's directory, and synced, before its caller is answered. The next start saves those files, unless the store has a version of the batch that counts as many.
Callers who wait together share one write, and the files are bounded as the batches are. Holding the answer until the store is back would have saved nothing: the attempt has been made, and a kill loses it all the same.

With the store away and that directory lost or full too, there is nowhere left to write. `TestRefusalsOutlastAControllerThatIsKilledWhileTheStoreHangs` replaces the test of the known issue.
Its first version used a fake clock and hung, since a goroutine that waits for a mutex keeps that clock from moving.

A second reader (a model) agrees that nothing can be kept with neither the store nor the disk, and tried a frozen store on real processes. That found [another hole](bug-refusals-in-doubt.md), which is mended.
