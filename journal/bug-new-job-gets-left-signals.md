# A new job got the signals that were left for a successor

**Found by** a tester (a model) who read [the fix for successors](bug-successor-drops-signals.md).

**How it showed.** A run started its successor, and outlasted it. A handler started a new job under the successor's id. When the first run ended, its spare approval approved that job.

**Cause.** A run knew its successor only by the id.

**Fix.** It also keeps the successor's nonce. A run that restarts itself under its own id updates those nonces, so the line of successors holds.

**Cost.** Such a restart looks up each run of the cell once.

**Test.** `TestALeftSignalFollowsTheSuccessorAndNotItsID`.
