# H12: The status never mentioned a letter that could not be delivered

**Found by** a search of other systems' bug reports (a model).

**How it showed.** A letter failed for good, and the status and events said nothing.

**Cause.** Work that no user waits for does not count against health, and so was not shown at all.

**Fix.** The status names the node on which a timer, mail or task last failed, for as long as that can be waiting for its next try. The health stays as it is.

## A fix waited out the backoff

A timer or a letter that had failed waited for up to ten minutes after a fix was deployed. Only the cell's own database says that it waits because it failed.

Now the controller remembers under which releases such work has lately failed. Once a later one is no longer judged, it tells the nodes. Each then opens, once and in
the background, its cells that wake within ten minutes, and makes their failed timers and letters due.

| option | why not |
| --- | --- |
| Retry as a cell arrives at the new release | Work that has always failed would all fail on the canary at once, while the old release's sleeps, and a sound release would be blamed. A letter's sender may also move before its recipient. |
| Do so after every rollout | A fleet with many timers would open each of those cells once more, for nothing. |
| Mark such waits in the cell's wake time | An earlier timer hides the mark. |

**Cost and limits.** The retry comes a minute after the rollout. A change of leader in between forgets the failures, and the work then keeps its time.

**Tests:** `TestHealthFollowsWhatUsersGet` in `internal/controller/plan`, `TestFailedWorkIsRetriedOnceALaterReleaseHasEveryCell` in `internal/controller/observe`, and
`TestFailedWorkIsTriedAtOnceForAnAcceptedRelease` in `internal/node/timers`.
