# B6: A change of leader ended a release's last minute of judging

**Found by** an independent tester (a model).

**How it showed.** A release that failed every write ended as `Completed` and `Healthy`.

**Cause.** The next leader had nothing to compare it with, and too little of the minute left.

**Fix.** The old release's counts are saved with the last step, and a new leader begins the minute again. The options are in
[judging-across-leaders.md](judging-across-leaders.md).

**Cost and limits.** One more swap when the minute is over.

**Test.** `TestTheNextLeaderGoesOnJudging` in `test/e2e`.
