# H12: The status never mentioned a letter that could not be delivered

**Found by** a search of other systems' bug reports (a model).

**How it showed.** A letter failed for good, and the status and events said nothing.

**Cause.** Work that no user waits for does not count against health, and so was not shown at all.

**Fix.** The status names the node on which a timer, mail or task last failed, for as long as that can be waiting for its next try. The health stays as it is.

## A fix waited out the backoff

A timer or a letter that had failed waited for up to ten minutes after a fix was deployed. Only the cell's own database says that it waits because it failed.

Now the controller remembers under which releases such work has lately failed. Once a later one has every cell, it tells the nodes. Each then opens, once and in
the background, its cells that wake within ten minutes, and makes their failed timers and letters due.

| option | why not |
| --- | --- |
| Retry as a cell arrives at the new release | Work that has always failed would all fail on the canary at once, while the old release's sleeps, and a sound release would be blamed. A letter's sender may also move before its recipient. |
| Do so after every rollout | A fleet with many timers would open each of those cells once more, for nothing. |
| Mark such waits in the cell's wake time | An earlier timer hides the mark. |

At first the retry came only once the release was no longer judged, a minute after its rollout, lest it be blamed for all that had always failed. Now that one try is no evidence. Its due time marks it in the cell, and a
header tells a letter's recipient. Later tries count as before.

A change of leader also forgot the failures, and the work then kept its time. A leader that finds a fleet with releases now assumes for eleven minutes that some work may be waiting. Saving the failures in the fleet's
record would have cost writes for as long as any work fails.

**Cost.** A rollout within eleven minutes of a change of leader, before or after, opens the cells that wake soon once more. The retries take some of the nodes' time while the release is judged.

**Tests:** `TestHealthFollowsWhatUsersGet` in `internal/controller/plan`, `TestFailedWorkIsRetriedOnceALaterReleaseHasEveryCell` and `TestFailedWorkIsRetriedWhileTheReleaseIsJudgedAndAfterAChangeOfLeader` in `internal/controller/observe`, and
`TestFailedWorkIsTriedAtOnceForAnAcceptedRelease` in `internal/node/timers`.
