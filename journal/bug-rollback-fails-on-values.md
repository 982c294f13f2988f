# K2.18: A rollback's trial passes a target that fails only on values

It has no fix, and is a limit in `docs/rollbacks.md`. These were weighed.

| option | why not |
| --- | --- |
| Refuse if a later migration adds a `UNIQUE` index, a `CHECK` or a trigger to a table that the target writes. | The schema cannot say whether any request will break it. Most such rollbacks are sound, and `--rollback-on-failure` would leave the bad release in place. |
| Run the samples of writes in a sealed process of the target. | Samples are events that succeeded under the constraint, so they are the ones least likely to break it. It would also make a rollback need a host that can seal. |

**A fix that was left out.** I built the first option for `UNIQUE` indexes, and the test then passed. But it also refused a target that went on to serve a write of a new value, with 200.
And the release that was being left failed on the repeated value just as the target does, with 500. So that refusal kept the bad release, and spared no request.
Whether a target fails depends on values that users have not sent yet, so a trial can only refuse some sound rollbacks or pass some that fail.

**The proof.** Take two fleets with the same programs, cells and past traffic. After the rollback, the users of one send only new values, and those of the other repeat one. The trial sees the same in both, so it is wrong for one of them.
Passing is the harmless error: the constraint stays in the cell, so the write fails whole and nothing wrong is saved. The verdict on the rollback then shows the failures.
A second reader (a model) checked this, and tried replaying stored samples on the target. That would find some failures, but the two fleets have the same samples too.
