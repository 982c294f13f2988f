# A release whose few letters all failed passes its canary

**Found by** an independent tester (a model), as a lead. It is still open, and `TestK2_9MailThatHasOnlyFailedLeavesAReleaseUnproven` shows one way.

**Cause.** One failure is too little for a doubt, but it counts as having run that kind of work. So the release no longer rests for it.

**What failed.** Counting only calls that did not fail closes the gap. But a release that inherits its predecessor's fault then crawls, and it is judged for that fault only once it has every cell.
Transcript 121 failed, and `TestBadReleasesAreStopped` caught failing timers in 37 of 40 runs, where it needs 39. The change was undone.
