# Where a cell lives is kept in its sign, and not only in its bytes

## The problem

A move's fence is a table in the cell. Damage, a repair, an import and a backup's restore all replace a cell's bytes, so each could change where the cell lives.
A tester (a model) showed five ways: [a repair](bug-repair-changes-where-a-cell-lives.md) dropped a cell, froze one, or let two places write; [finishing a move](bug-move-purges-the-only-copy.md) purged the only copy; and [an import](bug-restore-deletes-arrived-cell.md) erased the arrival.

The rule now: only a move's own step changes where a cell lives, and nothing clears the old place until the new one shows that it has opened this copy.

## Options

| option | why not |
| --- | --- |
| A repair takes the fence of whichever state wins. | A cell that left after the backup serves twice. It remains the rule for signs of 0.6.0, which say nothing. |
| The cell records the move's ID in a table. | The ID goes when the cell is deleted or moves on, and the old place could then never be cleared. |
| Swap the sign after each commit, before the answer. | This was the first design. A node that dies between a Thaw and its swap leaves a serving cell whose sign says Leaving. A repair would freeze it under the old ID, and the stale copy would win. After a Forget, a repair would delete the new cell. |
| Swap the sign before each commit. | A node that has lost its range could write a stale sign, since no proof has fenced it yet. |
| **Announce before the commit, and settle after its proof.** | Chosen. |

An announcement adds only `Next`, and only to a sign that has the fence which the transaction found. So a stale node can add nothing that was not a valid order.
A sign is read before the cell is, and is written even if nothing has changed. Otherwise a paused node's swap of an older sight could land after a newer look that skipped its write.

A repair that finds an announced step takes it if it lifts the fence, since the cell may have served since, or if the state that is left shows it. Any other step was never answered, so nobody has acted on it.

`Since` is the last state before a step replaced the data. It tells a repair that an older state is void, and a Look that the history has only a copy that is being purged.

## What the model found

`TestOnlyAMovesOwnStepChangesWhereACellLives` is the model. It runs real nodes of two fleets, and draws moves that die before a call or between a commit and its sign, cancellations, returns, backups, restores, imports, purges, and lost or corrupt packs with their repairs.
It checks that at most one place serves, that only a move changes a fence, that no Clear erases the only copy, and that a cell has the backup's state if the repair says so. 700 seeds passed, and the suite runs 60.

It beat three of our guesses:

- A range that loses its index can lose an arrived cell without a trace. The sign had no name, so its arrival stayed, and the old place was cleared. A sign now has the cell's hash.
- A backup's copy that a move had ended was dropped, and still listed as "the backup's state".
- A frozen cell that had the mark of an earlier purge failed that purge's order, with all others in it. It now only lingers.

## What it costs

- Each step reads the sign twice and writes it twice, and each Look once. Four steps and a Look fall in the freeze. We did not time it.
- A repair lists `fenced/`. For a range that has lost its index, it reads every sign of the fleet.
- A sign has the cell's name while the cell has a fence, which keeps the name anyway.
- Nodes of 0.6.0 keep no such sign, so they are refused all steps. Orders have new paths, which makes that refusal need no knowledge of versions.
- The command of 0.6.0 cannot clear an old place.

## What is left

- A cell that moved under 0.6.0 has a sign that says only that. If its fence is lost and no backup has it, the name serves again. Running its `cell move` once more fills the sign in, [but for the move that brought a cell](bug-repair-purges-copy-of-older-move.md).
- A program of 0.6.0 repairs by its old rule. It also cannot read the new sign, so its restore of a backup fails at a cell that has moved away since the upgrade.
- A backup from before a move, and a store that goes back to before one, are byte for byte those of a fleet in which the move never happens. Nothing in them can tell. Going by the destination's newest backup would help only if one was made since, and would take away the only way back to a cell whose new fleet is lost.
