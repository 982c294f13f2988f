# What the audit of warm copies and large writes found

[`test/audit`](../test/audit/README.md) gained `TestLargeWrites`, `TestWarmCopies`, the rules `undivided` and `withheld`, and 18 planted errors.
The two tests take minutes, so they run only with a longer `-length`. The short form gained only checks of what it already recorded.

## No pack of over 1 MiB had a warm copy

A search after a purge proves nothing unless the bytes were there before, so the audit first waits to see a cell's 3 MiB blob in a warm copy.
It never did. The keeper read through the supervisor's client, which caps each read of a fleet's data at 1 MiB because previews are hostile. Each download
failed, was logged at the debug level, and was tried again for ever. No answer was wrong, but such a range was recovered from the store.
The simulation's store has only the cap on listings, and the tests on real processes had small packs.

| option | why, or why not |
| --- | --- |
| Read a pack in ranges of 1 MiB. | A pack of 4 GiB would take 4,096 requests, and the manual promises one. |
| Exempt `packs/` from the cap. | That lifts it for previews' packs too, in every role. |
| **Give the keeper a client without the cap.** | Chosen. Previews have no copies, and a download is streamed and bounded by its lease and the disk. |

`TestAPackOverTheCapOnReadsGetsAWarmCopy` failed before that. [The runs of the `zone` benchmark](warm-copies.md) are from before it too.

## Takeovers that missed their copies

In a fleet of four nodes, half or more of the staged takeovers went to a host without the copy. The first guess was a leader that had yet to hear of the copy, and
waiting for that did not help. Each loss left the fleet uneven, and 20 s later the leader started a node to spread it. The next loss came about
then, and the node that was already starting took over. That is a sound choice, but it left the damaged copies unread. In a fleet of one node, all six takeovers meet their copies.

## An answer and its commit can name different releases

`TestLargeWrites` with `-length 6m -seed 9106 -cores 1` broke `remembered`. A rollback renumbered a node from release 19 to 21 while a handler ran. The answer said
`Sluice-Release: 19`, and `--before-release 21` lacked that write. The node reads its number once for the answer, in `request.go`, and again for the commit,
in `books.go`. Both numbers stand for the same program, and no write is lost, but a restore to before release 21 would undo one that was answered as 19's.
It needs a renumbering between those two reads, so the seed does not repeat it. This is not mended, and the check is unchanged.

## A planted error in the product

With nodes that answer reads for ten times their read lease, the six takeovers broke `linearizable` in 23 cells.

## What is not checked here

No range grows to the 4 GiB at which a merge is divided. No letter is kept waiting for a purged cell on purpose: one restore only aims at the moment after it was sent.
