# A preview whose migration was edited

Editing the newest migration is the usual way to work on a branch. The preview refused it and advised `--force`, with which the command exited 0, while
cells skipped the edited migration and lacked its tables.

| option | verdict |
| --- | --- |
| Delete the data on every such push. | It loses imported cells without being asked. |
| Let `--force` delete the data. | Jobs that already pass it would begin to lose data. |
| A flag that always starts anew. | That is `preview delete` and `preview create`, and a job would lose its data at every push. |
| `--reset`, which starts anew only if the migrations are refused. | Chosen. A job can always pass it. |

The command does the deleting and the creating, so a preview token needs no new right. If it dies between the two, running it again creates the preview.
The price is that the preview's own settings and secrets go with its data. `--force` now only starts a rollout over.
