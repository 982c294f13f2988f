# One state for a release, and evidence that follows its cells

## Problem

Five fixes in a row had each added a field to the judging of releases, and testers of the fixes found the next fault each time:
[a setting ended the judging](bug-setting-ends-judging.md), [two settings hid a program](bug-two-settings-hide-a-program.md),
[another program ended it](bug-another-program-ends-judging.md), [an heir passed](bug-heir-of-a-bad-program-passes.md), and
[a rollback went one release further](bug-rollback-goes-one-further.md). The last was still open, as was
[a rollback that got no verdict](bug-rollback-to-staying-nodes-is-not-judged.md).

A verdict was stored on the release, in the rollout or in a probation, and `Fleet.Verdict` pieced it together. The record also had a stack of suspended
probations, and lists of completed, superseded and unused releases. Most of it served one guess: whether a rollback that fails is the fault of its target, or of what the
release that it undoes has written. The two open bugs had one cause. Evidence was kept by node, and a rollback moves damaged cells to nodes that have never been wrong.

## The state

Each release has one `State`, with one of six standings. `State.After` is the only function that changes a standing, and a test has its whole table.

| standing | replaced | completed | cleared | judged | overruled | mended by a restore |
| --- | --- | --- | --- | --- | --- | --- |
| rolling | superseded | on trial | | stopped | | |
| stopped | | | | | rolling | rolling |
| on trial | | | settled | failed | | |
| failed | | | | | settled | on trial |

The record keeps one baseline. It stays the same while releases follow each other within their minutes, and the latest release that has reached every cell is compared with it.
That one rule does what the probation, its suspension and the heir's inheritance did. The minute has no stored time, since every leader began it again anyway.

| option | verdict |
| --- | --- |
| Have a deploy wait for the last one's minute. | The simplest of all, but an urgent secret or a fix would wait too. |
| One comparison only: the newest release with the last that finished its trial. | Not built. At the canary that release has no nodes, so an outage of another service would be no excuse, and a fault would have to last 24 s in place of 3. |
| Judge only the newest release, against its predecessor and afterwards against the baseline. | Not built. A program that fails on 98% of the cells would go unjudged while a setting waits at a stage, which transcripts 99 and 100 forbid. |
| Roll back to the release that the bad one was compared with. | One neat rule, but a late fault of one program would silently undo the sound program before it. |
| Always count cells that came failing. | The fix for a release that has damaged cells would be condemned for them. So a deploy that answers a verdict ends the trial. |
| **Two comparisons, one baseline, and no automatic rollback after a rollback** | Chosen. |

**No rollback follows another by itself.** That removes the guess, and `Unclear`, `Unused`, `Doubted` and `failsByItself` with it. It has a price. If a bad program with
`--rollback-on-failure` is replaced within its minute, the successor is rolled back, and only then does the first one fail, it gets its verdict but stays until someone runs
`sluice rollback`. Transcripts 101, 103, 121 and 123 expected that rollback to come by itself. They now expect the verdict within the same time, no rollback for 70 s, and a healthy fleet after the operator's.
Transcripts 104 and 120 looked for the words of a withheld rollback, and now look for the verdict.

## The evidence

A node that takes a rollback's number is told which ranges it holds. It counts any that come later in a second tally, which counts for the rollback. The first goes on counting for
the old side, and so gives a live comparison on the very same process.

| option | verdict |
| --- | --- |
| The leader notes which nodes have taken cells, and counts those nodes for the rollback. | Cells that never moved could condemn a sound rollback, and the note would have to be saved for the next leader. |
| One tally, with the returned calls also counted as a part of it. | The two are read at different instants, so subtracting would give the old side failures that it never had. |
| Store in each lease the highest release that has had the range. | Not needed. A range can come from a later release only after its node has taken a later number, so the node knows. |
| **Two disjoint tallies on the node** | Chosen. A new leader needs nothing from the last. It costs a node that has stayed half a megabyte. |

A node of version 0.3.0 has one tally, and is judged as before.

## Results

- On real processes, the rollback to staying nodes got its verdict within 5 s, where it had got none. With the leader killed, the fleet stayed on the sound program. Each script was run once.
- Transcripts 124 and 125 have both stories, and a mutant without the split fails 124.
- The state replaced 579 lines of Go with 552, not counting tests. About 90 of the new ones convert the records of version 0.3.0. I had expected to save more: what went was mostly interplay, not lines.
- A wrong guess: I first wrote the two transcripts to wait for the rollback's end before the fault. The verdict came first, since a verdict that is near holds the end.

The stack of suspended probations went without a replacement. Once a fix for a failed release is deployed, an earlier program that never finished its minute is no longer judged, even if the fleet goes back to it.
It is then judged as any rollback is, for errors and crashes, but not for latency or rejections (K2.13).

I built two fixes, and ran them in the simulation. Each gave the verdict that `TestK2_13AProgramThatComesBackFinishesItsTrial` wants, and each also gave a false one, so both were left out.

| fix | the false verdict |
| --- | --- |
| Judge a rollback in full, against the release that it leaves. | A program that was as slow as its predecessor from the start got `latency`, since the fix that it replaced was quicker. |
| Keep the baseline when a fix for a failed release is deployed. | The fix got `errors` for requests that had failed before it came. |

A third way is to set the old baseline aside for that one program. It needs a second baseline in the record, which may be days old when it is used, and was not built.

## The end of the minute was blind

An independent tester (a model) began a fault 40 s after the last step, and got no verdict. Without the old release alongside a fault must last 24 s, and the trial ended on the minute whatever the evidence was.
By its constants version 0.3.0 did the same. The trial now stays open while the release is in doubt, for a minute more at most. Lengthening every trial would only have moved the blind part. **Test:** transcript 135, which failed before.
