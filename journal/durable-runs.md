# A run is a journal in its cell

## The problem

An agent's loop outlasts a deploy, and a task does not: it gets `limits.grace` on its old node and is then lost. In a trial of 0.5.0, a stock SDK's loop in one task never finished
across two deploys (0 of 6), and 231 of its 398 paid calls were repeats. What worked was a state machine of 223 lines. The pad's agent had a small one of its own: three tables, and callbacks for
progress, results and closed streams.

## What was built

The function is called again from its start, and a journal answers its earlier calls. One call of the function is a leg. A leg is a task: it has the same grace, heartbeats and parcels, and
only its record is kept elsewhere. [The package](../internal/node/runs/doc.go) has all rules. TypeScript passes each call to the node, also in a replay.

The options below were weighed by reading the code and by reasoning. Only the chosen ones were built, so the others have no figures.

| question | chosen | rejected |
| --- | --- | --- |
| What is one task? | A leg, which goes on from step to step. | A task for each step needs a replay for each, which is quadratic, and 1,000 steps would replay 500,000 entries. |
| How does a call find its entry? | By position, and calls take turns. | By name lets steps overlap. But a new call may then rightly come before an old entry has been asked for, so only a timeout could tell that a replay has diverged. The rehearsal needs an exact answer. |
| When does a run go on after a step? | Once the result is saved. | Going on at once saves a write's latency for each step, but a crash could then repeat several. |
| Does a short sleep keep its leg? | No. Each wait ends the leg. | That would spare a replay, but is a second way to wait, and would hold an old node. |
| Are failed steps retried? | No. The error is an entry. | Retries need a policy, and a paid call that was refused would be repeated unasked. A loop with a sleep is four lines. |
| What does a bug in a release do? | A panic, a TypeError or a ReferenceError leaves the run stuck. | If every error ended the run, a rollback would come too late for it. |
| How is a repeated step's output marked? | Its chunks are deleted, and no id comes twice. A reader whose last id is gone gets `restart`. | A stored marker would have every later reader get the void chunks too, and says nothing after a restore. |
| How does a stream end? | With no event, if the run is done. | A client that parses every event's data as its own JSON would trip over a last event of Sluice's. |

## A program of 0.5.0

A rollback to one must work, and it knows no runs. The first plan was a timer for each run. But 0.5.0 gives any timer that it does not know to `App.OnTimer`, and then drops it. A leg with a task's record would
reach `App.OnResult` as lost. A trigger that refuses the deletion would keep the timer, but fails the rollback's release with errors, and 0.5.0 would refuse to import the file.

So a cell has one timer for all its runs, stored 2^48 ms late, which 0.6.0 subtracts. Its name is exactly `_sluice:`, which 0.5.0 counts as its own, and leaves out when it hastens its own timers for a slow clock.
A leg has no timer, so 0.5.0 answers its reports with 410 and the step runs again later. If 0.5.0 works out the cell's wake time afresh, that is the late one, and 0.6.0 looks for such cells when ranges come.

Two things remain. If an app's timer is then the cell's first, the run goes on only once the cell wakes or a timer is written. And 0.5.0 drops tables that it does not know from exports and backups.
Keeping journals as rows of the timers' table would have mended that, but the hastening would then have fed them to `App.OnTimer`.

So the controller refuses those copies. The record notes that a release with runs has been started. From then on, a node of 0.5.0 is first asked whether the cell, or any cell of the range, has the runs' table.
Refusing by the note alone would end the backups of a fleet whose first release with runs never got past the gate. Asking without the note would have every backup under 0.5.0 open every cell.
Naming the tables as an app's would have 0.5.0 copy them, but also into seeds, unscrubbed, and into imports, where nothing would hold them.

A restore under 0.5.0 was at first allowed, since it is the way back from a bad release. But it does not hold runs, which then repeated their later steps once a newer release came (RUN1).

| option | why not |
| --- | --- |
| Refuse every restore under 0.5.0, by the note | It would close the way back from the first release with runs, whose earlier states have none. |
| The next program sees that a restore happened | Only the cell's history says so, and that expires. Each leg would have to read it. |
| **Refuse only a cell that would go back to a run which has not ended** | Chosen. The leader asks the node about that state just before each range's order, so a rollback in between changes nothing. The other cells are restored. |

A backup's restore had the same fault, which the issue had not named: 0.5.0 puts the file in as it is. A backup now records whether it may have runs, and such a one is refused for a program of 0.5.0.
It may if its fleet has the note and a newer node, at the backup's start or end. One that 0.5.0 has made has none, as above.

On real processes with a program of 0.5.0, a fleet's restore took two cells back and refused the one with a run. After a deploy the same command took that one too, and its run was held.

## Finding the cells that have runs

The header has no bit left, and a new field in commits would be refused by 0.5.0. But a cell with runs always has a wake time. So the rehearsal opens only cells that have one, and only if the old app has runs.
A node that gains ranges visits the cells that wake within ten minutes. That finds legs whose node has died, stuck runs that the new release may mend, and held ones for the status.
A held or stuck run therefore costs a write each ten minutes. One that waits costs none.

## After a crash

A task is given up after 5 to 10 s of silence, since its node may only have handed its cell over. A node that recovers one whose process is known to have exited now gives its legs up at once.
That left out the other heirs, a node that was only cut off, and an old node that is killed in its grace. So the controller's questions now name the nodes that have died or been given up in the last 30 s, to nodes whose app has runs.
Answering `Report.TaskNodes` instead would have taken two more rounds of reports. A wrong word only repeats a step, since a run hears just one leg.

## What a stream waits for after a kill

The target is a stall of 2 s. `TestStockChatsFollowRunsThroughDeploysAndAKill` often showed more on a loaded machine, and once 10 s. That run left no logs. Two causes were found that can add up to it, and a third remains.
All times here are of single runs, on 32 cores with a load of 70 to 140.

**A range that was greeted too early: up to 5 s.** A node holds a range before it has read its indexes, and until then knows none of its timers. A report that came in between used up the visit to the new cells.
Their legs then waited for the next check, and stuck or parked runs missed the visit too. The engine now counts an arrival when a range is installed and again when it is loaded, and a visit goes by that count and not by time.
Counting each load as a gain would have been shorter, but each gain has the purge's keys listed again. This was found by reading, and `TestAStepIsBegunAgainOnceItsRangeIsLoaded` shows it. No cluster's log was seen to.

**The test's own clients: 2.5 to 7 s, by calculation.** After `restart`, the stock client reads the whole answer again, which takes 0.55 s of processor for 12,000 chunks. Ten pages did so in one process, which was also the model's.
Each page now has a process. The answers were also longer than planned, since each deploy took 110 s: a leg is evidence only once it ends, so the rollout rested at each step for one that never did.

**The replays share a thread.** With both mended, a run of ten minutes still stalled for 6.8 s at the kill, and the last repeat came after 5.1 s. That looked like the timer again, which was a wrong guess:
a run with logging, and with journals of the same 500 entries, had no such wait.

| after the kill | s | what bounds it |
| --- | --- | --- |
| the replacement has started | 0.43 | loading the bundle |
| it serves the ranges | 0.62 | the tail of the log. A lost host takes up to 3 s |
| all ten legs have begun | 0.88 | a tick of 50 ms, two commits and a guest. Another heir waits for a report, 0.25 to 1 s. A leg that is lost twice in one step waits 1 s more |
| the first repeat reaches the model | 2.2 | ten replays, which take turns: 0.7 s of processor |
| the last one does | 3.2 | about 0.13 s of processor for each first turn, with 330 messages for `streamText` |

The gateway's poll has no backoff of its own, and the client resumes at once. So a stall is about 0.9 s, plus 0.2 s for each such run that the node had, plus the client's own reading.
With six short chats it was 0.82 to 0.97 s in four runs. Ten chats of eleven minutes on one node miss the target.
Spreading the legs over guests was not tried. A lane grows only while events wait, and these are all placed within 25 ms, before any has used the thread.

In that run of ten minutes all 20 agents finished. The deploys repeated none of 7,405 calls, and stalled for 1.6 and 1.9 s. The kill repeated 10, with their keys.

## A chat from the manual alone

A tester (a model) first wrapped the model's stream in a step, left the loop to `streamText`, and wrote that loop's chunks from outside. The first turn streamed. Later chunks queued behind the tools' calls, so the question to the person
arrived only after it had been answered. A replay skips writes by their place among the calls, which timing decides there. The manual now has the form that works: one turn in each step.

Reading the code then showed that "inside a step" meant "while a step runs". So a call from a parallel branch failed as nested if it came late, and would succeed in a replay. An `AsyncLocalStorage` now tells the two apart.
A callback that has lost its context still counts as inside, since it would otherwise wait for the step that waits for it.

The stock client cannot drop chunks. Hiding `restart` from it would show the lost step's words twice, so its error is kept, and `resumeStream()` reads the answer afresh.

## An agent in Go from the manual alone

Another tester (a model) wrote one with steps, a sleep, a wait, followed output and a cancel. It went through the test kit's clock, crashes and deploys, and on a cluster through a deploy, a release that diverged, a rollback and a kill.
Its one mistake was `errors.As` with a `*sluice.StepError`, which compiles and never matches, so its retries did not happen. The manual now names the type.

## Figures

`TestRunsThroughRandomMovesAndCrashes` has four runs of eight steps each go through twelve faults, on real engines in virtual time. In six seeds with only rollouts, 72 in all, there were 192 calls for 192 steps.
In six with 19 crashes, there were 208 calls for 192 steps, and each repeat had its step's key. Every transaction took effect once, and every output was whole.

`TestAgentsInAStockLoop` has 20 agents in the AI SDK's `generateText` loop on real processes, with a deploy, a rollback and a kill each in the middle of every agent's call.
The deploy and the rollback repeated none of their 40 calls, and the kill repeated its 20, with their keys.

A usual agent was taken to make 100 calls. These are the processor times of a node and its guests for one signal: two firings of the timer, the replay, one transaction and the next wait. Each is the mean of 20,
on a loaded Xeon of 2.8 GHz, and includes the polls that watched for its end.

| entries | each | TypeScript |
| --- | --- | --- |
| 1 | 2 KiB | 22 ms |
| 100 | 2 KiB | 35 ms |
| 1,000 | 2 KiB | 161 ms |
| 9,000 | 1 KB | 1,278 ms |

That is 0.14 ms for each entry, which makes a round trip to the node. Sending the whole journal with the event would spare those, but the rules of a replay would then be written twice.
In Go, a profile of `BenchmarkReplay` gave 11 ms for 1,000 entries of 2 KiB: 9.5 to read the journal, and 1.4 to replay it.

A rollback to a real program of 0.5.0 was tried once, with two runs that slept and two in a step. That program gave the app no timer or result of theirs, and had no errors.
All four ended after the next deploy, and each transaction took effect once. In two of those cells a timer of the app's had fired meanwhile.
