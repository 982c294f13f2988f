# One caller's refusals kept another's out of the audit trail

**Found by** an independent tester of the admitted limits (a model). A job with a revoked token polled the status, a viewer was refused a cell, and the leader was restarted 15 s later. The viewer's refusal was lost.

**Causes.** All callers shared one allowance of saves, so the refusal waited for the next minute's batch. Nothing saved that batch as a controller stopped.

**Fix.** Each token has its own allowance, and a controller saves as it stops. Unknown tokens cannot be told apart, and an allowance for each address would have no bound. So repeats have an allowance apart from new kinds of refusal, and a job that is refused the same thing for ever delays nobody.

**Cost.** A controller may take 2 s longer to stop while the store is away.

**What is left.** A controller that is killed loses up to a minute of the refusals of a caller who has used up an allowance. For callers with unknown tokens, any of them may have used it up.

**Tests.** `TestARefusalIsSavedAtOnceBesideAJobThatIsRefusedAllTheTime`, `TestAControllerThatStopsSavesTheRefusalsThatWait`.
