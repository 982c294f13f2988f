# Detached requests

**Problem.** A handler's answer leaves once its transaction is saved. So the AI SDK's stock route gave its first token with its last, after 4.1 s, and an MCP server could hold no stream open.
[An earlier fix](answers-that-never-end.md) only kept such answers from locking their cell.

## Running once

A gateway repeats an attempt whose node has gone quiet, and the cell's record of the answer makes that safe. A detached request has no transaction to record it in.

| option | outcome |
| --- | --- |
| record its beginning in the cell | The first token would wait for the store, which is more than the target's 20 ms. Chosen only for a request with an `Idempotency-Key`, or a retry. |
| have the gateway never retry | It cannot know that a request is detached before the app has said so, and a lost attempt says nothing. |
| routes in the fleet file | A second place to keep in step with the code, and one that cannot see a header. |
| **the attempt gets a ticket, and the gateway claims it once** | One more round trip inside the cluster. The attempt runs only `Admit` and `Detached`, so it stays safe to repeat. |

A claim that finds the cell gone says so, and the gateway begins again. Any other lost claim is a 504. A retry first looks in the cell, since a release that did not detach the route may have served its earlier attempt.
A ticket's answer is a 503 with one more header, so a gateway of 0.5.0 refuses the request truthfully, with no code for that. The first build therefore logged every ticket as a failed request, which only the benchmark's output showed.

## Carrying the answer

These were weighed, and only the last was built. A socket's outbox saves each part in the cell, and follows the cell, where the answer must stay with its process. Polls on the link need a lease for slow readers, and a retired node closes its link.
**The claim is an HTTP call of its own:** TCP gives the backpressure, its end is the client's leaving, and a retired node already serves calls while it waits for tasks. It costs a connection for each open answer.
The node sends a sign of life every 2 s, so a paused node ends the answer after 10 s, and a whole body has an end mark.

## Smaller decisions

- **One process for a cell.** A hash of the name would move sessions whenever the lane grows. So the first guest that serves a cell keeps it for the cell's life on the node, and is not dismissed as idle meanwhile.
- **A 4xx is no evidence.** Each new release answers 404 to the MCP sessions that the old one had, and would be blamed for it. A 5xx or a crash counts, among the tasks.
- **Detaching a route is a difference.** Its samples cannot run on the new release. Skipping them would let any release leave the comparison unseen.
- **A request that deletes its own cell** gets the grace. Ended at once, as other tasks are, it could never answer.
- **A handler that streams** fails only if it answers with events, and has then been idle in ten ticks of 100 ms. At first any body failed after a second, but for a download from `fetch`. That broke what 0.5.0 documents, such as a download
  through a `CompressionStream` or a long report, which gained nothing, and a starved host could use the ticks up. Events that all come at the end are of no use, so there the error and its remedy are a gain. Other bodies end with their client, or at `limits.handler`.

## Seen working

`TestStockLibrariesStreamThroughADeploy` runs the AI SDK 6.0 and MCP's server and client 2.6, unchanged, against a mock model that counts its calls. A chat and a tool's call that are under way finish on the old node.
MCP's clients without sessions go through the deploy and a killed node. One with a session gets 404 after the deploy, and the official client does not begin another by itself. No call of the model is repeated.

`typescript/apps/stock/clients/first-token.ts` measures the first token. A new process's first chat loads and compiles the SDK, which takes far longer than later ones.
