# M9: The documents disagreed with each other, or with the product

**Found by** an independent reader who listed the promises (a model).

**How it showed.** Two pages said different things of one behaviour, or a page said what the code does not do.

**Cause.** A summary had dropped an exception that the full page has.

**Fix.** Each page was read against the code, and now says what that does. No behaviour changed, so where a row is an exception, the weaker statement is the true one.

| subject | what the pages now say |
| --- | --- |
| `OnClose`, `OnResult` | Once, unless the cell is deleted or replaced, or restored to before the task. |
| A task from `Go` | It ends when its cell moves, or is deleted, replaced or restored. |
| Reports before a step | From every node but those of a broken release that is being replaced. |
| The fleet file | Previews that exist get a change at their next `preview create`. |
| A preview's limits | Its parent's, cut to one core and its quotas. |
| Nodes without a supervisor | They serve, except for a preview's new connections and AWS credentials that expire. |
| A held request | It is retried for 20 s, and its last attempt has until 30 s to begin. |
| 503 | Also for damage, suspension and quotas. |
| `Admit`'s rejections | 4xx and redirects count as rejections, and 5xx as errors. |
| A standby | About 3.5 s. It was measured at 3.2 to 3.4. |
| `SluiceRolloutBlocked` | Ten minutes of waiting, and up to fifteen without a move. |

The pages on changed migrations and `promote --stage`, and the command that replays a seed, were right already.

Two open bugs are stated where the pages promised otherwise: `backup restore --replace` overwrites again after a success, and a
restore to a time that is run in two parts can leave `extra` letters. Stating them does not fix them.

**Cost.** None.

**Test.** None can show that prose is true. The tests of the documents check their links and commands.
