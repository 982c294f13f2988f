# Testing what a restore should do

## Problem

Restores lost good writes and mail while all their tests passed. Those tests asked the product which commits were a release's, and so shared its mistake.

## The property

`test/faults/bank` knows only what an app can know. The app adds a row to a journal for every change that it makes, with its own version, and draws a
random name for each letter. So "the cells that the release changed" are those with a row by that version, and "the money adds up" means that each letter is at both ends, once and in order.

Two choices kept the oracle small:

- **Names, not sums.** A lost letter and an extra one cancel in a sum. A timer that fires again after a restore sends a new letter, so its name is drawn when it is sent, and not taken from the request.
- **Each round has cells of its own,** and the cells of earlier rounds must never change again. So no round has to account for the letters that an earlier one broke, and a late duplicate still shows.

It was written from the names of the commands, before the new restore existed. On the old one, the money was wrong after `--at` (9 pairs of 20 cells) and in a restored backup.

## What it found, and what it missed

| found by | fault |
| --- | --- |
| this test | Of two purges of one cell, one ended while the other's record still had the name. |
| a reading of this test | It would have passed a product that lost every owed letter and listed each as missing. A third of its restores met no fault, and others ended before the first blow. Both were tightened. |
| the audit | Two restores that overlapped lost a letter. This test runs one at a time. |
| the audit | `--list` under traffic named letters that were only on their way. This test lists at rest. |
| `TestRestoresOnMixedWork`, on a fresh seed | A restore never ended. See below. |

So one property from the app's side was not enough. Each of three checkers, written apart, found what the others could not.

## Two large cells in one range

A large file is committed as a pack of its own, with its range's turn. Asking for that turn makes its holder give way, which is right for a handoff against a
compaction. But a restore commits a range's cells together. The second large cell interrupted the first, whose failure cancelled the second, at every attempt and on every node:
97 of 100 cells after four minutes. Two imports at once could fail in the same way. Whole files now queue before they ask for the turn.

Retrying inside the restore would have hidden it there, and left the imports.

## Two failures of the released build

A run of CI at fa2ef7c on a busy machine failed twice.

- **A deposed leader answered.** While the store is away, a leader counts on hosts that still accept its epoch. It dated their answers by their arrival. One that had been
  paused woke to answers from before the pause, and for a moment served its stale events: 117 of 900. An acceptance is now dated by its question. The same reading
  showed that a new leader which could not read the stored events gave only its own. It now refuses, and reads them as its term begins.
- **SeaweedFS could not listen.** Its ports were found by listening on port 0, and another test's connection took one before the server did. They now come from below the kernel's own range.

## The upgrade

`TestTheLastReleaseIsUpgradedUnnoticed` was written before any change to the product. It also rolls back to a program that was built with fa2ef7c, which the manual's
steps do not ask for but an operator would. That is what kept the stored format at 2: see [origins](origins.md).
