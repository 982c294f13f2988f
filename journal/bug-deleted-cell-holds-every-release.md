# A sample that asked a deleted cell held every release

**Found by** an independent tester of the comparison's fixes (a model).

**How it showed.** A sampled request had asked a cell that then deleted itself, and its handler fails on `ErrNoCell`. Each sound release waited, since the route was said to fail only when sealed.

**Cause.** [That rule](bug-starved-comparison-tries-one-sample.md) excused a failure if the sample's own cell had changed. But a trial's questions go to the other cells as they are now.

**Fix.** A failure is also excused if a cell that the trial asked does not exist. The sample is listed as one on which the old release fails too.
To excuse any trial that asks would have turned the rule off for an app that asks in `Admit`.

**Cost.** A route that asks a missing cell, and fails when sealed for another reason, is listed and holds nothing. One that fails on an answer which has only changed still waits, until it is accepted or has a newer sample.

**Test.** `TestARequestThatAskedACellWhichHasGoneOwesNothing` failed before.
