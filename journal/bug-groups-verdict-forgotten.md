# A program reached the group on which it had been judged bad

**Found by** a tester (a model), in [the fix of another bug](bug-catch-up-drops-rollback.md), before any release had it.

**How it showed.** A catch-up failed its rehearsal on the group. The program's author then ran `env set`, with no `--force` and no second person, and the group's cell answered 500. A rollback that was undone did the same.

**Cause.** So that it would slow no rollback, a verdict on an unfinished catch-up was held against nothing at all.

**Fix.** It stands against deploys and changes of settings, as any verdict does. A rollback looks past it only while the group is still behind, which is until a release of other code has reached every cell or is a sound rollback.

**Cost.** After such a verdict a change of settings needs `--force`, as in 0.6.0.

**Left.** A sound rollback to that very program still lifts the verdict, and a new catch-up follows with its own rehearsal and watch. To withhold that catch-up, the group would need a state of its own.
A fix that is past its last stop, but not complete, may already have the group, and a rollback from it is still not watched.

**Tests.** `TestAProgramThatFailedOnAGroupIsReleasedAgainOnlyByForce` and `TestARollbackIsWatchedIfItWouldBringAGroupWhatFailedOnIt`.
