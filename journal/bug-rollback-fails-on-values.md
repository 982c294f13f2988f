# K2.18: A rollback's trial passes a target that fails only on values

It is open, and `TestK2_18ARollbacksTrialFindsAnIndexThatItsTargetWouldBreak` shows it. No fix has been built. These were weighed.

| option | why not |
| --- | --- |
| Refuse if a later migration adds a `UNIQUE` index, a `CHECK` or a trigger to a table that the target writes. | The schema cannot say whether any request will break it. Most such rollbacks are sound, and `--rollback-on-failure` would leave the bad release in place. |
| Run the samples of writes in a sealed process of the target. | Samples are events that succeeded under the constraint, so they are the ones least likely to break it. It would also make a rollback need a host that can seal. |
