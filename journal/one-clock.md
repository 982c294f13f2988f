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
