# KN9: A replay dropped or repeated output that was written beside a step

**Found by** a tester (a model) who [built a chat from the manual](durable-runs.md#a-chat-from-the-manual-alone). The manual then got a rule, which nothing enforced.

**Cause.** A replay skips writes by their place among the calls. If a step's progress makes other code write, timing decides that place, and a replay has no such progress.

| option | verdict |
| --- | --- |
| Skip writes by their count in the whole run. | A release may change what a run writes. One more early write would then repeat the last chunk. |
| Skip them by their content. | The same goes for a changed text, and two equal chunks are common. |
| Take such a write for the step's. | The replay makes it again, from the step's result, outside any step. |
| **Refuse it.** | Chosen. |

**Fix.** In TypeScript, `run.write` throws if a step's function is running and the write is not that step's. A loop that streams from beside its step meets that with its first chunk.

**What remains.** Go cannot tell which goroutine writes, and a step may rightly use the function's context. There such a write counts as the step's.

**Test.** `TestHowRunsEndInAGuest`.
