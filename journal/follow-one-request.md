# Following one request

## The problem

An independent tester (a model) ran Sluice as an operator would, and had one user's request fail. Nobody could find it. The answer had no id. The panic's line was gone
from `sluice logs` after three rollouts. There was no trace or access log, and the dashboard said `Healthy`. Meanwhile sound nodes logged "tls: bad certificate".

Nothing had been deleted. Hosts keep a removed node's log for a day, but the command read only the last ten nodes that had ended. And each of those warnings came from a gateway
that probed a new node with the cluster's pin, refused the fleet's key, and counted that refusal as success. The probe now finishes its handshake. With the old probe put back, the test fails on that line.

## The id

A gateway already names each request for its retries. That name is a counter, which would tell any client how busy the gateway is, and would let it guess other sockets' ids.
So users get its hash. Gateway and node each work that out, which leaves the link unchanged. A rehearsal's sample has the link's name too, so an app that saves or returns the id does the same on both
releases: about 400 samples of such an app showed no difference.

## Where a failure's line lives

| option | outcome |
| --- | --- |
| Only nodes log. | A 503 or 504 may have reached no node, and those are what users complain of. |
| Gateways log to files, with cells' names. | A purge would have to wait for every gateway, and gateways have no disk. |
| **A gateway keeps a ring in memory, with the cell's hash.** | Chosen. A search by cell hashes the name. The ring is lost with the gateway. |

A node limits each kind of line to five a second. The line for a failed request is exempt, since any one of them may be asked for. So a node that fails every request
fills its 16 MiB sooner, and holds only its latest failures.

A search goes to every host and gateway, and each sends only its newest matches. Asking node by node would have needed the events, which forget nodes after 1,000 entries.

## Lines from apps

Go has no way to ask which handler a goroutine belongs to, short of linking to the runtime's profiler labels. So only lines that are logged with a context get the fields. A first
design wrapped the handler plainly, and would have put `cell` inside the app's `WithGroup`, where a purge does not look. The wrapper now keeps the groups itself.

A guest already knows whose code has the thread. Its `console` sends a frame, and the node adds the fields. That costs an event nothing unless it prints.

## Traces

| option | outcome |
| --- | --- |
| The SDK in every node. | Not built. Its exporters bring gRPC into every app's program, which hundreds of tests link, and a preview has no network. |
| Spans in the node's log. | Not built. They would push out the lines that the log is for. |
| **Nodes note spans, and their supervisor exports them with the SDK.** | Chosen. The example app grew by 194 kB, of 43 MB. A confined preview's spans reached Jaeger. |

The node names its spans, since a letter's span needs its parent's name before the supervisor has seen either. The supervisor gives the SDK those names through its `IDGenerator`.

To carry a trace through a timer or a letter, its cause could be saved in the cell. That would survive a move. But a cell's bytes would then depend on sampling, every timer and letter would grow, and the comparison
and purges would have one more thing to know. So causes stay in a bounded table in the node's memory, and go along with parcels. The price is that work loses its cause if its cell moves first.

Jaeger 2, from its makers' Go module at v1.75.0, took over 8 minutes of processor time to build, and conda-forge has only 1.31. So the test has a receiver of its own, and takes `-jaeger PROGRAM`.
It passed against that Jaeger over both HTTP and gRPC.

## The dashboard's plots

They come from what the leader hears anyway: nodes' reports and gateways' waits. A first version left out all that a node had done before it was first seen, so that a new leader
draws no spike. On a real cluster, rollouts a second apart then showed no traffic at all. Nodes that the leader has planned now count from their start.

## The cost

[The figures](figures-of-0.4.0.md#following-requests) compare one commit with itself, less the gateway's and the node's part of this work, alternately on an idle machine.
Ids alone added 0, 8 and 1% to the processor time of all roles in three pairs of runs. Runs of one build differ by 9%, so this shows only that the cost is small. At 5,000 requests a second
on 32 cores a request costs far more than on a busy core, and the cost at saturation was not measured. Tracing every request adds about 30%, half of it in the supervisor, which reads each span as JSON.
