# L23: A very busy cell lost the results of its moved tasks

**Found by** an independent tester of late changes (a model).

**How it showed.** A rollout moved a busy cell with 150 tasks, which all ended within their grace. 12 got `ErrTaskLost`, and 1,075 of the cell's requests got 503.

**Cause.** Taking in the news lasted beyond two fixed limits. The old node hung up 30 s after the grace, and the controller stopped it after 10 s.
To beat those, each parcel from another node queued among the cell's requests by itself, and so crowded them out.

**Fix.** A result that was ready in time is offered until its cell has taken nothing from that node for as long as one parcel may last. The news is finite
once the grace is over, so that ends. The controller waits for as long as the node says that it has tasks, and still stops one that is silent for 10 s.
With no deadline to beat, relayed parcels share one place among the requests.

| option | verdict |
| --- | --- |
| Longer fixed limits | Any is too short for more news. |
| Offer a result for as long as the holder answers | A cell whose `OnResult` always fails would keep the old node, and `deploy --wait`, for ever. |
| The controller renews its limit when `Report.Finishing` falls | Hundreds of parts can go in before one task ends. It would need a new field, to repeat a rule that the node applies already. |
| One line for relayed and local news | Tried before, under the fixed limits, and it lost more. Local tasks that never pause could also starve the others. |

**Cost.** An old node can outlive its grace by the time that its cells need, and by up to two minutes more if one takes nothing, at the default `limits.handler`.
Moved tasks' news gets about half of a busy cell's time at most. A node built with fa2ef7c still hangs up 2 s after its grace.

**Tests.** `TestResultsWaitForAsLongAsTheirCellTakesNews` and `TestANodeGivesUpAResultThatNoCellTakes` in `internal/node/tasks`, and
`TestANodeThatWaitsForItsTasksDoesNotHangWhileStopping` in `internal/controller/observe`.
