# `audit --since` missed refusals

**Found by** an independent tester of the fixes to leaks (a model). It came with [the fix of LEAK5](bug-refusals-hide-others.md), and no release had it.

**How it showed.** A token was refused 30 times, the trail was read, and it was refused 10 times more. `--since` that reading counted none of the 10.

**Cause.** They were added to an entry that had only the time of its first refusal. A reading had once ended the batch, and no longer did.

**Fix.** An entry also has the time of its last refusal, which `--since` goes by. A reading ends its controller's batch again, so that a copy by increments does not count those refusals twice.

**Cost.** An entry that spans the time is shown whole, with its earlier refusals. Each reading can cause one more object.

**A second fault.** The tester saw that the same fix had loosened `TestARefusalIsSavedAtOnceBesideAJobThatIsRefusedAllTheTime` from 1 ms to 200 ms, and that it no longer used up the burst of saves.
Put back as it was, the test failed: all callers shared one pace of saves, so one's flood delayed another's refusal. Now a refusal within its token's allowance does not wait for that pace.

**Tests.** That one, and `TestAReadingSinceSomeTimeMissesNoLaterRefusal`.
