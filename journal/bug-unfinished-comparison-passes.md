# A comparison that did not finish let the release go on

Independent testers (models) of the gate, of the guards and of shared causes got a release that deletes rows onto every cell of 0.4.0, with exit code 0. [An earlier one](audit-of-0.4.0.md) saw the same on busy hosts, in 8 of 12 deploys.

| trigger | what went wrong |
| --- | --- |
| A route takes 0.4 s. | Time ran out before the twelfth repeat, and the doubt was dropped. |
| Users purge cells. | Each purge ended the sealed processes, and all findings went with them. |
| Eight fleets deploy together. | A full host counted as a failed start, and three of those ended the comparison. |
| A node or the store is away, or the deploy comes in a failover. | Time ran on, or one look at the fleet was the final result. |
| A release replaces one at its canary. | Only the release with most nodes was compared. In a tie that could be the canary's. |
| `rollback --to` names a release that was held. | No rollback was compared. |

## The cause

The gate asked only whether a difference had been found. Each way of finding nothing was a pass.

## The fix

The controller keeps the last report on every order, and asks what those reports leave unknown: a route that nobody has tried, a doubt that is neither certain nor put down to chance, or holders that did not finish.
If anything is, it tries again once the fleet is well. What is still unknown becomes rows in the table of differences, so `accept`, `--accept`, the alert and `--wait` need no second rule.
The comparison is off only in the cases that the manual lists. Each holder is compared with its own release.

`internal/controller/plan/comparison/unfinished_test.go` has a test for each trigger, and each of the nine new safeguards has a mutant. The simulation's new scenario `Hindered` has hosts that refuse, purges, slow routes and lost nodes.
The oracle used to excuse any comparison that had left samples out. It now judges each range by the programs that it moves between.

| other option | why not |
| --- | --- |
| Hold if no sample was compared. | Misses on busy hosts had 2 or 4 samples. A difference needs twelve runs. |
| Hold if any holder did not finish. | Among hundreds, one may always be late. Those with under a tenth of the cells are excused, if others have tried their routes. |
| Always run at a node's priority. | Every deploy would take a core from the users of up to four hosts. |
| A second try with a list of excuses. | This was built first, and replaced. It still passed a release if hosts refused its sets, if no holder was up, or if the second try missed the sample that was in doubt. Three of the testers' scripts still failed on it. |
| Compare all holders with the release that has most cells. | A route that only the canary's release has would differ in every later release. |

## A wrong first version

It held a sound release in 2 of 4 runs of `TestRandomFaultsOnMixedWork`, for a timer's route. A sample whose state could no longer be read had used up its route's turn, and a route could be owed whose sample had found no room.
Such a trial now costs its route nothing, and a route's first sample is always kept.

## The cost

- A fleet whose hosts cannot seal, or whose app does not start sealed, waits at each deploy until its operator turns the comparison off.
- A node that dies in the seconds of a comparison holds the release, if nobody else gets a request for one of its routes.
- A second try adds the rehearsal's time to a deploy.
- A run that differs by chance costs twelve repeats, where it cost one.

## What is left

One sample finishes a route, if [a second try](bug-starved-comparison-tries-one-sample.md) has no time for more. A node that is lost before the comparison has asked it takes its samples along unnoticed.
