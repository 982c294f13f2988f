# Seeds for previews, and promotion

## Seeds

A preview began empty, so a team either tried a branch on nothing, or imported exports of real cells, with their users' data, from a pull request's job.

**Where to scrub.** Three places were weighed, and one was built.

| place | for | against |
| --- | --- | --- |
| the command | needs nothing of a node | Unscrubbed cells cross the network, and lie on a laptop. An idle cell may lack migrations, and the command has none to apply. |
| the preview | simple | Its program is hostile, and would get the cell first. |
| **the cell's node, on a copy** | What the script removes never leaves. The node has the migrations, and an export already clears free pages and indexes. | The fleet's program must be of 0.6.0. |

The node has a path of its own for this. As an option of an export, a node of 0.5.0 would have ignored the script, and answered with the whole cell.

An export alone was not enough. It keeps timers, whose payloads a script may not touch, so a seed drops them. An FTS5 index of another table keeps the old words
unless a trigger tells it, so each index is rebuilt. One without content cannot be, and is emptied. The test searches the seed's bytes for the secret.

**Purges.** Each cell of a seed is one object, with a digest of its name in the key, so a purge lists the seeds once and deletes. One archive for each seed would have had to be rewritten.
A purge can also pass between an export and its upload. The leader therefore reads the name's `last-purge` record before the export, and again before and after the upload.
A preview that has begun with a seed keeps its copy, as an export does. Purging it there would let a hostile preview hold up its parent's purges.

**Planting** is an import by the leader, so the preview and its token get no access to the parent's objects. The preview's record says whether it has had all the cells.
Until then a repeat of `preview create --seed` replaces them, and afterwards it never does.

## Promotion

Two builds of one commit differ if their folders or toolchains do, so production did not get what staging had tried. `deploy --from` copies the stored program, through the command,
which is the only party that has both clusters' tokens. The target checks the digest, as for any upload.

While the source has a rollout of another program, or a verdict, the command refuses. Taking the last finished program was the other choice. A job that had not waited for staging would then ship yesterday's program, and succeed.
Reading a program needs the role deployer for that fleet, since a program may have a secret compiled in.
