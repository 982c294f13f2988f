# One clock for the cluster

## The problem

Each node stamped its commits by its host's wall clock, and `--at` found a state by those stamps. Five fixes each added a second witness or a
tolerance: `Misdated`, `ClockLag`, `MaxLead`, and a read of the store's `Date` in four places. [Two](bug-wrong-clock-misleads-restores.md)
[of them](bug-wrong-clock-deletes-history.md) caused the next bug. Independent testers (models), who shifted the clocks of single processes, had left these open:

| id | what happened |
| --- | --- |
| N15 | Once a wrong stamp's time had come, a read or a restore went back too far. |
| N16 | After the store's clock and a node's had gone back together, `--at` kept bad writes. |
| N22 | A clock that was a day ahead for a moment put off a letter, or `ErrTaskLost`, by a day. |
| N36 | A preview woke to expire history by one clock, deleted by another, and stayed awake. |
| | A restore under a clock that was behind by more than `history` could not be undone. |

No rule on the stamps can mend the first two. A stamp that is followed by an earlier one looks the same whichever of the two clocks was wrong. So the stamps must not be wrong.

## The design

`base/clock/dial.go` has the rules, as pure functions.

- **The leader goes by the middle of three:** its calendar as the monotonic clock has carried it on, the store's `Date`, and its own wall clock. So one wrong clock
  changes nothing, and the calendar jumps only if the other two agree. The `Date` comes with the answer to each renewal of the leader's seat, and costs no request.
- **It never goes back.** A calendar that is ahead runs 2% slow until it is right.
- **Nodes get the time with each order,** and the standby reads it in the seat. Nothing that a node says is heard, so a preview cannot move the clock.
- **`Date` has whole seconds,** so it is taken as a span. If the wall clock lies inside the span, the wall clock is the exact time. A node treats the leader's time in
  the same way, with a second for its transit. So where all clocks are right, every process reads just its own wall clock, as before.
- **`--at 10m` is counted back from the leader's time,** which the command asks for.

## Options

These were weighed on paper. Only the chosen design was built.

| option | why not |
| --- | --- |
| A hybrid logical clock | There was one. It orders causes, but takes on the time of any clock that is ahead. |
| Each node reads the store's `Date` | A node that starts while the store's clock is wrong would begin from that. Most nodes save through a relay, so it would also cost requests. |
| Begin from the store's time, whatever the leader's says | A store that is days ahead at an upgrade would delete all history, and a clock that never goes back would stay ahead. The earlier of the two can jump forward later. |
| Step back when both clocks do | That is N16 again. |
| Do not lead until the two clocks agree | One wrong clock would stop failovers. |
| Refuse a date whenever the clock is disputed | In N16 the calendar is right and the others are wrong. The caller's clock is a third witness, so a date is refused only if that differs too. |

**The first start** has two witnesses, and no way to choose between them. The first plan took the earlier and left it at that. Then a leader that was a day behind
would have made every stamp a day early, which one wrong clock did not do before. So while the clock is disputed, the hosts' clocks vote in place of the leader's.

**A restart** has the time in the seat, but not its age. The first plan took the middle of the three there too. With a leader two hours behind, the clock would then have lost the whole
downtime, while the nodes had not. A clock that is behind even the seat is now known to be wrong, and the other is taken.

## Timers stay on the host's clock

The first plan was to put timers on the calendar too. But an app compares its own rows with `time.Now`, and a timer that fires 10 ms early by that clock can find nothing due, and so lose its work.
A cell has one wake time, so Sluice's own timers cannot have another scale than the app's. All timers therefore go by the host's clock, unless that is over a minute ahead of an undisputed calendar.
That ends N22, and a host that jumps ahead no longer fires every timer. On such a host, a time that the app has worked out from `time.Now` keeps its distance. Go's monotonic reading tells it from a date.
`Time.UTC` strips that reading, so on a host that stays far ahead such a timer is late, where it used to be on time. That is the price.

"Undisputed" was too wide. [A check under wrong clocks](check-of-0.4.0.md) saw 33 timers fire early: the store's clock and the leader's had gone back, and a host that then went ahead
ignored a calendar that was right. One flag had two meanings, so it became two states. A *guessed* calendar may be behind, and timers ignore it. A *deserted* one can only be right or ahead,
so a host that is far ahead of it is surely wrong. Having timers heed a guess too was rejected: one that was set for an hour on would fire as soon as the guess was put right.

## Stamps that 0.3.0 has stored

These can still be wrong, so one rule stays. A lease says since which second the calendar has stamped its range. A later stamp that is followed by an earlier one is wrong (`history.Overtaken`).
That is `Misdated` with a fixed second in place of the present, so it asks no clock, and its answer does not change as time passes. A commit also does not follow a stamp that is over a minute ahead.
A flag in each commit was weighed. It would not place a wrong old stamp that only old ones follow.

A wrong stamp whose time had come before the upgrade is believed, as it was then.

## What is left

- If the store's clock and the leader's go ahead together, as on one machine, the cluster's follows, and history expires by it. When they are set right it stays ahead, and
  [the manual](../docs/on-call.md#wrong-clocks) says how to reset it.
- A node of 0.3.0 still goes by its host. Its restore under a clock that is over an hour behind is not found by an undo, since `ClockLag` is gone.
- A preview's keys still end by the clocks of its node and its gateway, which [must both agree](bug-wrong-clock-ends-preview.md).

## Tests

The rules have tables in `internal/base/clock/dial_test.go`. `internal/sim/clocks_test.go` steps the clock of a node, the leader, the store or all three, across a change of leader and of node.
In the seeded simulation each supervised node's clock is now wrong by up to ten days, and a commit under a calendar that is over a minute off is a violation.

Each of these was run once on real processes, with clocks shifted in the processes' own memory:

| what was done | result |
| --- | --- |
| The testers' scripts for N16, N22 and N36 | All passed. After every clock had gone back 95 s, a restore took 20 of 20 cells to the right state. |
| One host ten days ahead and one ten days behind, from before their nodes started | 10 of 10 cells were read rightly at a date and at a distance. |
| Then the store ten days ahead, and both controllers restarted | The same, for times before and after. |
| Then every clock a day ahead, and set right | A date was refused, and a distance was right. After the manual's reset, dates from before and after were right. |

## A clock that stayed behind

Four runs of the simulation had nodes commit by a clock that was 5 to 11 s behind: `Controlled` and `Relayed` with seed 8103027, and `Careless` with 8103079 and 9106014. Two were traced, by logging each renewal.
In the first, the leader's wall clock was 20 minutes behind. Its monotonic clock ran 1% slow, and then missed a pause of 5.8 s. So its dial lay between the two other clocks, and the middle of three was the dial itself.
A wrong clock bounds the dial on one side only. That holds for the store's clock too, and for a dial that runs fast.

Two rules mend it:

- **A clock that is over a minute from the dial is no bound.** The dial then keeps to the other, if that is near. This ends drift, and makes up for short pauses.
- **Two clocks that have gone on alike agree on the time that has passed,** however they are set (`afterPause`). This covers pauses of over a minute, and a clock that is under a minute behind.
  It looks back two renewals, since in the traced run the pause came between the store's answer and its arrival.

| option | why not |
| --- | --- |
| The nodes' `afterStep`, in the leader too. This was the first plan. | It does nothing for drift, or beside a store that is behind. And beside a store that is ahead, setting a slow leader's clock right would take the cluster's ahead for good. |
| Let the hosts always vote | It needs two hosts, and they replace only the leader's clock, not the store's. |

The four runs now pass. So did 300 new seeds each of `Controlled`, `Careless` and `Relayed`, and after the next section's changes 150 more each of `Controlled` and `Relayed`.

One case cannot be told from a pause. Between two renewals, one of the two clocks is set right, and the other goes ahead by the same amount, to within two seconds. The cluster's clock then follows the one that is ahead.

## Timers that ran early

Three long runs of `test/faults` with seed 8102 reported early timers, on a machine that sometimes stood still with only its wall clock going on. Their logs were not kept. The guess was that the checker was wrong. It was, but so was Sluice.

To have such pauses at will, Go's `time.Now` was edited for every process, the test's too, so that all wall clocks step together. Each row is one run of `TestMixedWorkNoticesNoRollout`, which reports at most three errors for each life of a cell.

| steps | checker | Sluice | reports of an early timer |
| --- | --- | --- | --- |
| 3 s every 8.6 s | old | old | 35 |
| 3 s every 8.6 s | new | old | 0 |
| 70 s every 17 s | new | old | 3 |
| 70 s every 17 s | new | new | 0 |

**The checker** timed by the monotonic clock a timer that the app had set by the wall clock. It now uses the wall clock for timers, with no slack. Tasks sleep by the monotonic clock, and are still held to that.

**Sluice** took a pause of over a minute for a wall clock that was ahead, until the calendar had caught up. A timer that was set meanwhile was moved back by the length of the pause. Reading showed two ways into that state. The runs do not say which was taken.

- The pause fell inside a transaction, after its `CatchUp`. `SetTimer` now catches up too, before it moves a time.
- `CatchUp` believed the leader's next order. But that may have been made before the pause, or by a leader that shared the pause and has not renewed its seat since. Commits were then dated too early as well.
  Now an order that confirms the pause ends the wait at once, and one that denies it counts only after 2 s. The price is a wait of 2 to 4 s when a node's clock steps forward and the store's is ahead too.

## A pause inside a transaction

After those fixes, `Controlled` with seed 9207034 still had a commit that was 6.8 s early. The first guess was the leader's rule again, but a log of each dial showed the leader to be right.
The node had been paused between `Begin` and `Commit`, and only `Begin` caught up. That date lies within the request, so it seemed harmless at first. But the handler goes on after the pause, and may store
the time or another cell's answer. A restore to a time in the pause would then show what was only known later. So `Commit` now catches up too, which costs two readings of the clock.
A pause after that point can still give the earlier date, but the handler has ended by then.

The simulation checked the calendar before it called `Commit`, which no node could pass. It now checks when the commit is stamped. With that check alone the seed still fails.

## Two limits that were looked at again

Both stay. Neither alternative was built.

- **Sluice's own timers on a host that is behind.** They could go by the calendar while the app's wait for the wall clock. But a cell has one wake time, so the node would keep opening every cell whose app has a timer between the two. It needs a second stored time.
- **Timers under a guessed clock.** A host that agrees with the later of the two clocks may be the one that is right.

**Later.** [Nothing expires on a jump](bug-clock-jump-deletes-history.md). Having timers heed a guess [was tried, and undone](bug-guessed-clock-fires-timers-early.md).
Guesses and the hosts' vote were then replaced by [carried time](carried-time.md).
