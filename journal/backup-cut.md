# A backup that is a cut of its mail

## The problem

[The first design](backups.md) read each range at its own moment, and dropped waiting mail without a word. Keeping the mail tables is not
enough. If the sender is read late, a letter has left it that the recipient's copy never got. If it is read early, the recipient has money
that nobody paid. In a model of twelve cells that pay each other, keeping the tables alone broke 47 backups of 150.

A restore had a fault of its own. The first cells to be loaded fired their timers, and mailed cells that were not loaded yet. Those were
then "not empty", or were overwritten with their letters.

A backup cannot go back to find a cut, as a restore to a time does: it must keep every write from before its start, with `history: 0s`.

## Options

Only the last was built. The others were weighed on paper, except where a number is given.

| option | why not |
| --- | --- |
| Read again until nothing changes | It does not end under constant mail: each cell that is read again has new letters from cells that were not. In the model, 107 of 150 backups were still no cut after over 40 rounds. |
| Senders keep delivered letters while a backup runs | That mends the missing letter, but not the one that arrived unsent. It also needs a durable note that a backup runs, and an end to it if the command dies. |
| A marker on letters, as in Chandy and Lamport's snapshot | A recipient must be copied before it takes a marked letter. The copy lives on one node until the command comes for it, so any lost node or handoff spoils the whole backup. Deferring marked letters instead delays them for as long as the backup takes. |
| A short hold, images of every range, and then the copying | The shortest hold. But an image lasts only as long as its node and its packs, and the copying may take an hour. |
| Hold mail for the whole backup | Simple, and as long as the slowest link. |
| **Copy, copy again what changed, and pause deliveries for the last round** | It is how a running virtual machine is moved. The pause lasts as long as copying the cells with recent mail takes. |

## The pause is not trusted

My first plan was an exact hold, which a restore has: written in the fleet's record, and acknowledged by every node. But a dead command
must leave nothing held, so the hold must lapse, and then somebody has to prove that it did not. A node that died cannot say.

So the proof comes from the cells. `internal/backup/cut.go` has the argument: if no cell has a new receipt between a first and a third
survey, and all copies agree with the second, they are a cut. The pause is then only a help. It lives in nodes' memory for five seconds,
needs no write to the store, and a node that misses it costs one more round. A fleet whose mail is quiet is never paused.

Each part was taken out in turn, against the model in `cut_test.go`:

| without | result |
| --- | --- |
| the rounds | 47 of 150 backups broke a letter |
| the pause | 107 of 150 ended as no cut, and said so |
| the third survey | 2 of 150 broke a letter |
| the first survey | none of 150 did. Trying two letters at every pair of moments found it: one is sent after its sender is surveyed, and arrives before its recipient is |
| reading senders that have no record of sending | 109 of 150 broke a letter |

The last was a wrong guess. I thought that a cell's own mail shows whether its copy is out of date. But a cell with no mail can pay out
its balance and be deleted, and then it has no mail again. Only the recipient knows. So receipts name their senders by hash, and a
sender that has no record of sending is read again whenever its letters change.

A receipt is compared as a member of a set, not by one digest for the cell. A deletion takes receipts away, and a fleet that deletes cells
all the time would never have had a quiet round.

A deleted cell's remnant is not backed up, since that would keep its name. If it had taken a letter that still waited in the sender's copy, a restore
delivered the letter again and so made the cell anew. So a round now fails until the sender has noted the delivery. If the sender's node is lost just
then, the pause keeps its successor from learning of it, and the backup ends as no cut and says so.

On real processes, with six clients paying among 100 cells, the pause was 163 ms, 140 ms with a rollout begun at the same time, and 136 ms
with a node killed. Those are single runs on a crowded machine. It has not been measured at full size.

## Beside a restore

At first only the survey waited for a fleet's restore. On real processes, a backup that was stalled half way across one had cells without mail from both sides of it.
A lock would let a dead backup hold up an urgent restore. Instead the record of restores counts the plans that were saved, and the backup compares that count before and
after. After a restore of many cells it reads all again, and transfers those that differ. After one cell's it only makes the cut again, or such restores would starve a long backup.

## Cost of a survey

A node opens only the cells that have a commit since it last looked, and reads only the header of those without mail. It answers for all its
ranges in one call, and says of an unchanged range only that it is unchanged. The command keeps receipts in memory, and reads a range's
index from the archive when it needs it. Copies that a later round replaces stay in the archive unused.

## Loading

Here an exact hold is right, and it is the one that restores from history use: a field in the fleet's record makes their notice hold every
cell. It has no time limit. If it lapsed, the loaded half would mail a cell that the backup lacks, and the next run would fire those timers
again. So an interruption leaves the fleet waiting, visibly, until the command is run again or cancelled. A mark in each cell was the other
option, but releasing three million of them is not one act.

The command "gave up after printing 100%" for four reasons. A range that failed counted as done. A node took 64 cells at once from each of
32 streams, and so overloaded itself. One refusal then cut a whole stream. And the client's half minute of patience began at the first cut,
however far later attempts got. Now a node takes 32 in all and waits while it is overloaded, and patience begins again with progress.
That was not run again on a node of one core.

## Slow links

An attempt at the store had two seconds, doubled after each hang, and an object had a minute in all. Thirty-two blobs at 100 Mbit/s took
256 requests where 64 suffice, and at 30 Mbit/s they failed. Scaling deadlines by size only moves the limit. The S3 client now counts each
attempt's bytes, and an attempt ends when they stop. They take 64 requests at 2 Mbit/s. A backup's attempt may be silent for a minute,
because buffers can swallow a whole upload. Only getting further than before counts as progress, or a store that cuts every upload half
way would be tried for ever.

## What is left open

- A node takes a cell with the same name, size, commit number and wake time for unchanged since its last survey, within a minute. To fool that,
  a cell must be deleted, compacted away and rebuilt to the same numbers in between.
