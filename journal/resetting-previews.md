# A preview whose migration was edited

Editing the newest migration is the usual way to work on a branch. The preview refused it and advised `--force`, with which the command exited 0, while
cells skipped the edited migration and lacked its tables.

| option | verdict |
| --- | --- |
| Delete the data on every such push. | It loses imported cells without being asked. |
| Let `--force` delete the data. | Jobs that already pass it would begin to lose data. |
| A flag that always starts anew. | That is `preview delete` and `preview create`, and a job would lose its data at every push. |
| `--reset`, which starts anew only if the migrations are refused. | Chosen. A job can always pass it. |

At first the command did the deleting and the creating, so that a preview token needed no new right.
The price was that the preview's own settings and secrets went with its data. `--force` now only starts a rollout over.

## One order

The record's receipts went with it too. So an earlier job that was retried with its key looked new, found its own migrations refused, and reset the preview back to its old commit (N71).

| option | verdict |
| --- | --- |
| Keep the keys in the parent's record. | Every push to a preview would swap the production fleet's record, and an order and its receipt would be two swaps. |
| Have the command hand the old receipts to the new preview. | They are lost if it dies in between. |
| Empty the cells under the same ID. | Late writes of the old nodes could land among the new data. A deletion already deals with those, by never using an ID again. |
| **The controller deletes the preview, and puts its successor in the same record** | Chosen. |

The release says that it asks for a reset. The swap that saves the verdict on its migrations also marks the preview as deleted, so no client sees that verdict. The swap that would have
emptied the record gives it a new ID instead, with the receipts, the settings, the secrets and that one release under its old number. A retry then finds its receipt, and ends as `superseded`.
A command that waits sends its order again to learn the new ID, in a form that cannot create a preview which someone has deleted meanwhile.

A preview that was deleted or expired lost its keys too, [until 0.5.0](bug-repeat-revives-deleted-preview.md).

**Tests:** `TestAResetKeepsThePreviewsOrdersAndSettings`, and the end of `TestAPreviewWhoseMigrationWasEditedIsResetOnlyIfAsked`.
