# The rules of a rollback

## Problem

Four rollbacks went wrong, each by another rule that had been added for one story.

- To a program that writes a dropped column: exit 0, and then every write failed in a `Healthy` fleet.
- To a finished release, while a secret's release waited at a manual stage: it waited at that stage too, with most cells on the harmful program.
- After a deploy and a rotation: the program stayed, and the leaked key worked again.
- From a release whose rows the old program cannot read: a verdict, whose advice was to roll back, and which barred the restore.

`Fleet.PlanRollback` now decides all of it, and returns a plan. The command line, `--dry-run`, the API, the dashboard and
`--rollback-on-failure` all carry out or print that plan. The tests in `test/e2e/rollback_test.go` and `rollback_trial_test.go` failed before.

## Learning that old writes no longer work

Rehearsing writes is off by default, because a handler may charge a card. Reads pass in the very case that matters.

| option | result |
| --- | --- |
| Run sampled writes on copies | Not built. Each outside call happens twice, and dozens of times when the releases disagree. It needs a process with no network. |
| Compare the two schemas | Refuses the documented way to drop a column, which is to release code that no longer uses it first. Passes `INSERT INTO t VALUES (…)` after `ADD COLUMN`, which fails. Both are cases in `celldb/fit_test.go`. |
| Find SQL among the strings of the executable | Not built. Go's strings have no ends, an ORM's SQL is not there, and dead code's is. |
| Keep the columns that SQLite's authorizer names | Not built. It names none for an `INSERT`. |
| **Keep the statements that each release ran, and compile them for the newer schema** | Chosen. No code of the app runs, it needs no traffic at the time, and SQLite itself says what is wrong. |

A statement is noted when it is compiled, so one that is cached costs nothing. Values become parameters before it leaves the node,
so a purge has nothing to erase. The controller keeps them in an object of their own, because every step rewrites the fleet's record.
They are kept by program and settings, since a flag often chooses between the old column and the new.

A statement counts only if it compiles on the target's own schema, which excuses tables that an app makes as it runs. Compiling does
not find a column that has become `NOT NULL`, so an insert's columns are compared with the table's. Running it with made-up values
would find that too, but would trip over `CHECK` and triggers.

Statements that were never seen are the weakness. Where too little was seen, an insert of every column stands in, which comes
to comparing schemas. So ignorance errs towards a refusal, which costs one `--force`. The exception is a table that a release
never touched while it wrote to others. Dropping such a table is the usual last step of a change, and it passes.

The bounds on what is kept were a hole in that rule. A statement that came after the 500th, was over 4 kB long, or came in a flood of texts, was dropped without a trace, and a
rollback that it would break passed. The list now says that it is incomplete, and an insert of every column stands in for each table.

That leaves a statement which never ran, on a table whose insert did. No design can tell it from one that never will: the program that is ready for a drop, in this
project's own tests, still has the old insert in a branch that it does not take, so a search of the executable would refuse it. Refusing every drop teaches people to add `--force`, which also
skips the checks that are sure. So the trial passes, and names what is gone. Should such a statement run, its errors count in the verdict, and in the fleet's health afterwards.

## The copies

Compiling misses `SELECT *` into too few variables, and rows in a new format. So a node of the target also answers one holder's
requests, through the dry run's machinery. A deploy's dry run was no use as it stood: it waits for the rollout to halt, copies every node's
files, visits every cell, and samples for 5 s. It also fails a release for a 404, which an older program gives for each newer route.

A part that cannot be tried does not hold the rollback. The fleet is often down when someone rolls back, and a gate that needs the
broken release's help would then never open.

The trial is made before the release exists. As a gate on a release that is already made, its failure would leave the fleet
`Paused` on a number that nobody wants, with the newer program's rollout superseded.

A target with every migration has no trial. The transcripts of rollbacks kept their times. The command line asks for the plan
before the order, in place of the history after it.

## Secrets

Stops used to apply if the old program had never run with the present secrets. That guards against a wrong secret, at the price of
keeping the harmful program on most cells until someone promotes. The canary's watch alone would be a middle way, but the default
adds 15 s to an emergency, and it is one more kind of rollback. So a rollback makes no stop for a secret, and takes along only the newest secrets that have
passed a canary and are not judged bad. It prints those that it leaves out. They were on a canary's cells at most, so no finished rotation is undone.

The first version took the present secrets whatever had become of them, and left a wrong one to the verdict. That gave a secret which had just been judged
bad at its canary to every cell, unless the verdict was on the target's own program. The property test had required that unwatched secrets were
proven, and that line had been dropped with the old rule. It now requires that they have passed a canary.

After a deploy and a rotation, a bare `rollback` could mean either. Taking the program back surprises someone who has set a wrong
key, and taking the key back revives a leaked one. So it changes nothing, and prints both commands. Each has `--to`, so that it
means the same when it is pasted later.

## A rollback that is judged bad

A verdict barred every restore, since the release would write again. Lifting the bar is not enough: the verdict halts the rollback, and a range
is not restored while it is on the release that did the harm. So the restore lifts the verdict, and the rollback's evidence is dropped
while the restore runs. Otherwise the cells that are still to be restored would bring the same verdict again. That holds only for a
target that has finished before. One that is watched as a deploy may well be bad itself.
