# A difference waits for a person

## The problem

The comparison of an old and a new release finds differences, and cannot know which are meant: a new sort order looks just like a bug. As first built, a
difference closed a gate that nothing could open. The fleet said `RollingOut` for ever, kept its successors running, and `deploy --wait` never returned.

## Decisions

**The wait is a standing, `Waiting`, and the planner sets it from the facts in every pass.** The first idea was one transition, made when the comparison's result
is saved. That has a hole, found on paper: a waiting release is judged bad, `resume --force` makes it `Rolling`, and its differences have been accepted by nobody.
So the record keeps `Comparison.Unaccepted`, and the release waits whenever that is above zero, it has taken no step, and an older release has cells.
Applying `rollout.compare: report` thus frees a release that waits, and going back to `hold` stops none that has begun to move.

**A verdict goes first.** The wait begins only when the rehearsal of requests has ended. A release that answers 500 also differs, and it should end with
`verdict` and set off `--rollback-on-failure`. A migration that fails on some cell is still found only before that cell's step, and so after the acceptance.

**The gate `differences_accepted` holds all but rescues.** It has the scope of `gateways_reach`. A cell that its own release cannot serve has nothing to be
protected from. The scope of the comparison's own gate, rollout steps only, would have let a repair give cells to the release after one crash of a broken one.

**The wait ends the successors,** as a pause and a manual stage do, since a person may take a day. The price is that they start again afterwards.

**No rollback is compared,** not even one that makes every stop. It differs on purpose, and the comparison may take 30 s longer than the rehearsal. So
`rollback --to N` is a way to run a release whose differences were never accepted. It names that release, and still stops at the canary and the stages.

**An acceptance names the release and the number of differences that were seen.** A release is compared once, so that identifies them. A hash of the list would
add nothing. An order given before the result came is refused. The dashboard's question keeps the release that it was opened for. The bare command looks for itself,
as `promote` does, and prints what it has accepted. Every message that suggests the command adds `--if-release`.

**`--accept` takes the route exactly as it is shown,** such as `"GET /cart"`. Patterns were left out: routes contain `{}`, `*` and commas, and a pattern
that matches too much accepts a bug in silence, while a misspelt route only waits. The record keeps 50 differences. Those that wait are sorted first, so an
accepted route with 51 can neither hide another route's nor hold the release itself. `rollout accept` also accepts those past the fiftieth, which are counted and not shown.

**Accepted routes and `--urgent` last as long as their rollout.** A change of settings during it keeps both, or rotating a secret would put a hotfix back behind
its stages. After the last step it keeps neither, though it keeps `--rollback-on-failure` for the minute of the trial. It does not keep a `rollout accept`, since it is
another release and is compared again. Deploying the waiting program with more `--accept` flags makes a new release, where it would otherwise join the one that waits.
A command that makes no release accepts nothing, or a routine `apply --accept all` would accept somebody else's deploy.

**A dry run uses the same planner,** `comparison.Of`, and exits as the deploy would.

**`rollback` and `preview create` take `--accept`, and do nothing with it.** Whoever passes it wants no wait, and they never wait. Refusing it would fail a script's rollback.

**A long wait has no alert of its own.** `SluiceRolloutBlocked` names the gate after ten minutes, and a second alert would fire with it.

## What was seen

The simulation's scenario `Compared` has releases that differ, and kills leaders during comparisons and waits. It keeps its own list of what the operator has accepted. It finds out each of three mutants:
either gate left open, and a sum that does not wait for every holder.

`TestADifferenceWaitsForAPerson` runs two nodes under traffic: a dry run, a deploy that ends with `differs`, a killed leader, the acceptance, a setting with
`--accept`, and a rollback. Its first version looked for the event `differs` after killing the leader, less than a second after that event. It was gone, as the
controller's own events of its last 2 s may be. The test now looks before the kill. The wait itself is in the fleet's record, and survived.

One further run on real processes covered `--urgent` past a manual stage, `report`, a rollback and a dry run during the wait, and accepting in Chromium.
The table first overflowed a phone's screen, which the browser test caught. Nothing was timed, since the machine was busy.

## Not done

- A comparison that begins again under one leader, as when a deploy interrupts a dry run, reuses its processes' names. By the code that costs one of a set's three starts.
