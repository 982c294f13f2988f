# H9: Four paused uploads held up every deploy

**Found by** an independent reviewer of the source (a model).

**How it showed.** Four `sluice deploy` commands were stopped in mid-upload. Every fleet's deploys then hung.

**Cause.** An upload takes one of four slots, which bound memory, and then read its body with no deadline.

**Fix.** Every upload to the admin API ends once it has brought no bytes for a time, with an answer that makes the command try again. That is 20 s for a
program. It is five minutes for cells, since `backup restore` may itself wait two for its source.

**Cost.** A deploy can wait 20 s for each four uploads that are paused ahead of it.

**Test.** `TestAnUploadThatStallsIsEnded`, in `internal/controller/admin`.
