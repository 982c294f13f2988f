# An order decides before it edits the record

## The problem

`--on live` made a rollback, tried the change, and sometimes unmade the rollback by copying six fields back. Pauses, freezes and the second person each had their own idea of a harmless rollback.
A catch-up was a release with no options and no authors, whose verdict condemned the whole program. Testers (models) found nine ways through these with plain commands. The package is pure, and had no seeded test of orders.

## The rules

- **A change of settings is first tried on the live config and on the newest,** and the results are thrown away. They say whether a rollback is needed. One that is made stays.
- **A rollback is harmless only if it skips its stops.** To a pause, a hold, a freeze and the second person, any other is a deploy.
- **A rollback's side effects are part of its plan,** so the dry run and the dashboard tell of them.
- **A catch-up is the release that it repeats,** for options, authors and verdicts on probation. Its own verdict, before it has every cell, is only about the group.

## Where this departs from the review of the causes

| proposed | done | why |
| --- | --- | --- |
| A catch-up waits for the end of probation, so that it need inherit nothing. | It does not wait. The owed rollback looks past it, and a verdict on probation stops it too. | `unhold` is the way to bring back a group whose release does not start, and would have taken up to two more minutes. To inherit `--rollback-on-failure` was no better: one customer's migration would roll the fleet back. |
| No rollback ends an admin's pause. | An admin's sound rollback still does, unless the fleet has `secondPerson`. | Without that policy the same admin may resume, so no guard is passed. |

## The model

`TestNoOrderPassesAGuardOrChangesWhatItDoesNotName` has three people give deploys, queued deploys, `env`, `secret` and `apply` with every `--on`, `--urgent` and `--force`, all rollbacks, pauses, promotions, holds and freezes, through `Permit`.
It plays the controller at random, and notes from the events what has been live, judged and paused. It fails if the seeds never meet one of the cases that its rules are about. It passed 1,500 seeds, and runs 200.

**A wrong guess that it caught.** By the first rule alone, repeating `env set --on live` rolled back its own rollout and began again, or had the rollback taken out again by the code that joins deploys. An order that asks for just what is rolling out now changes nothing.
