# SERVE27: A pack that is lost for good holds every rollback

**Found by** an independent tester of the core's fixes (a model). It is open.

**How it shows.** One idle cell's pack was deleted, with its local copies, and the nodes were restarted. A rollback waited at `all_ranges_held`, also with `--force`.
`fleet query` named only the range, and `cell delete` and `cell import --replace` exited 1. With a corrupt block in place of a missing pack, both repairs work.

**Cause.** Without the pack's index, nobody knows which cells it had, so no cell of the range is served or written. The gate waits while any data is damaged.

**No fix was built.** A repair needs a command that gives a pack up, and so accepts that unknown cells go back to older states. A rollback could instead pass such a range, which the gate's simulation would have to allow.

**Test:** SERVE27's script in `test/known`.
