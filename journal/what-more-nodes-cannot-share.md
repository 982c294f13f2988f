# What more nodes cannot share, and what fewer would lose

## The program's own memory

An idle fleet whose program loads 215 of its 256 MiB grew to `nodes.max`. The scaler added up the nodes' memory and divided it by the aim, so each
new node added 0.84 of a node to the load, and the aim is 0.75. In a closed loop it went from 2 nodes to all 20.

| option | verdict |
| --- | --- |
| Stop growing when a growth has not helped. | Not tried. It needs a wasted growth first, the live heap lags by a collection, and a new leader would forget. |
| Take an idle node's memory for the program's. | Not tried. It would cover data that is loaded late, and old programs, but a burst's garbage stays in the figure until the next collection. |
| Collect once at the start, and report the live heap. | Chosen. The aim applies to what is left of the limit. |

The closed loop now settles on 1 node when idle, and still grows for 100 MiB of load. What is left counts as an eighth of the limit at least,
since an idle node uses a few MiB. Go's soft limit was three quarters of the node's, which is below such a program's live heap, so it is now the program's
memory and three quarters of the rest. Data that a program loads after `sluice.Main` still counts as load.

## Tasks

A shrink moved cells whatever ran in them, and tasks that outlasted `limits.grace` were lost.

| option | verdict |
| --- | --- |
| Shrink only when no task runs. | A fleet with a stream of short tasks would never shrink, although the grace covers every one. |
| Wait for the tasks that run when the shrink falls due. | Bounded, but it loses a long task that starts during the wait. |
| That, and wait for all once a task has outlasted the grace. | Chosen. It needs one number from each node: its oldest task's age. |
| Give a shrink's tasks unlimited grace. | Not tried. It needs a new order, and a retired node would then hold its memory for as long. |

A fleet that always has a long task running never shrinks, and its status says why. The first long task of a fleet can still be lost, if it starts after the
shrink fell due. Balancing, drains and rollouts give tasks only the grace, as before.
