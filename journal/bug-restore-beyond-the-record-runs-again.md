# A fleet restore that 500 later ones had pushed out of the record ran again

**Found by** a reading of the manual's limits (a model).

**How it showed.** The repeat of such a command was a new restore. It took the cells that had been written since the first run, and exited 0.

**Cause.** The record is bounded, and kept nothing of what it dropped.

**Fix.** It keeps the latest time, longest distance, highest release and highest undo among the restores that it has dropped, until the history no longer reaches them. A request within those bounds may be a repeat, so it is refused
unless it has `--again`, or joins a restore that is remembered. Restores of the whole fleet have bounds of their own, so that many with `--cells-from` do not stand in the way of one in an emergency.

| option | verdict |
| --- | --- |
| Keep a digest of each dropped restore | Exact, but without a bound, in a record that each step of a restore rewrites. |
| Refuse a restore while the record is full | That would stop the one that is needed most. |

**Cost.** After 500 restores within `history`, some first runs need `--again` too. A command that has `--again` is still known only by its key, for as long as that is remembered.

**Test.** `TestWhatMayRepeatAForgottenRestoreIsRefused` in `internal/protocol/fleet`.
