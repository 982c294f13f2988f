# A release whose few letters all failed passes its canary

**Found by** an independent tester (a model), as a lead.

**Cause.** One failure is too little for a doubt, but it counts as having run that kind of work. So the release no longer rests for it.

**What failed.** Counting only calls that did not fail closes the gap. But a release that inherits its predecessor's fault then crawls, and it is judged for that fault only once it has every cell.
Transcript 121 failed, and `TestBadReleasesAreStopped` caught failing timers in 37 of 40 runs, where it needs 39. The change was undone.

**Fix.** Mail or timers that have only failed are now a doubt, if the old release ran some and never failed one. An inherited fault is thus none. Both are tried again by themselves, so the next try soon settles it.
The transcripts and `TestBadReleasesAreStopped` pass unchanged. `TestMailThatHasOnlyFailedIsADoubtUntilALetterIsRead` is the former test of the known issue, which showed before.

**Cost.** A canary whose first letter fails rests until one is read, for up to a minute at each stop. If the old release has failed a letter too, one failure still raises no doubt.
