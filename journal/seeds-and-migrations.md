# Which schema a seed is scrubbed on

A script is written for one schema. On [any other](bug-seed-of-a-held-cell-is-not-scrubbed.md) it can succeed and miss data. None of the options that were passed over was built.

| option | result |
| --- | --- |
| Send the newest release's migrations to the cell's node. | The leader has only their digests. A node of 0.6.0 would ignore the field, and answer as before. It does nothing for a cell that is ahead. |
| Compare the release of the cell's holder with the newest. | It refuses a held cell whose schema is right, and passes a cell that is ahead after a rollback. |
| Refuse every seed while any group is held. | A hold can last for months. |
| **Read the count in the scrubbed file's header.** | Built. It judges the very bytes that are stored, and needs nothing new of a node. |

The first guess was that the count is enough. It is not in a rollout: all the chosen cells may still be on the old release, while the admin writes for the new one. So a seed is refused while a release with other migrations is on its way.
The ledger learns a program's list only as it gets cells, so a new program counts as having others until its first step.

**What is left.** A table that no migration of the present list makes is the script's to cover. A handler may have made it, or a migration that `--force` has replaced.
Only 1,000 migrations are counted, so a fleet with more can make no seed.
