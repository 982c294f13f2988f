# The store and its client

Figures are from `go test -run xxx -bench . ./internal/store`, with the store in its own process, on a 32-core
AMD EPYC that other work was loading heavily. Trust the ratios.

## Keeping objects

The store must take thousands of small conditional PUTs a second, and gigabytes of packs. Pebble has the index and
bodies of up to 64 KiB, and files have the rest (564c4df). We did not try other limits. With 100 writers at 20 ms
of latency, a 32 KiB PUT cost the store 0.75 ms of CPU and had a median of 20.8 ms. A 128 KiB one, which
needs a file and two more syncs, cost 5 ms and took 25.8 ms.

Pebble groups syncs by itself, but it shows a batch to readers before the sync ends. A fencer could then adopt a
slot that a power loss takes back. So one loop decides all conditions and commits one group at a time, and a read of
a key in that group waits for it. `TestPowerLoss` fails with that wait removed, and likewise without the
index's sync, the file's or the directory's.

## The SDK's client, or its signer

| one core, 1 KiB | client CPU for a PUT |
| --- | --- |
| S3 client, with a fixed endpoint and an unsigned payload (3a267dd) | 210 to 222 µs |
| signer and `net/http` (e45b859) | 93 to 97 µs |

We expected that skipping the endpoint rules and the hash would be enough. The profile showed the cost spread over
dozens of middleware layers and their garbage. The fixed endpoint also silently turned double escaping of paths
back on, which the contract suite caught with a key that has `%` in it. PUT and GET now use the signer alone.

## Connections

The first client opened a connection for every request in flight. A restart of 180 nodes with 8,192 ranges on one
machine made 20,000 of them, overflowed the accept queue, used up the ephemeral ports and cut off the leader.

| 500 clients, no latency | client CPU | store CPU | 100 PUTs at once, at 20 ms |
| --- | --- | --- | --- |
| every small request over HTTP/2 (8ab6dac) | 161 to 165 µs | 195 to 204 µs | 32 to 35 ms |
| HTTP/1.1 for four at a time, HTTP/2 for the rest (ab17771) | 102 to 106 µs | 139 to 140 µs | 32 ms |

We guessed that HTTP/2 would also make a handoff's burst faster. On loopback without TLS it did not: a connection for
each request took 32 to 33 ms too. It stays only to bound connections. With it, a restart of 180 nodes with 8,192
ranges was ready in 9 s, with at most 1,958 connections seen. That fleet had 20,000 cells, and the first had 100,000.

## An empty or older store

A create-if-absent succeeds in an empty store, so a node would acknowledge writes on top of nothing. Checking an
identity object now and then leaves a gap. Instead each reply carries the store's position and each request repeats
it, so the first request after the swap is refused, at no extra round trip.

A count of commits is not enough, because a restored copy soon makes as many of its own. The position also names the
store's life, and the store keeps the last commit of each life. Only the root key can make it refuse everyone:
otherwise a preview could stop the cluster with a made-up position. The refusal is retried like an outage, not
reported as damage, so that mounting the right disk is the whole repair.

S3 has no such header. There a controller's witness notices within about a second, but nodes need no controller, and
went on acknowledging writes until their next checkpoint. Now each looks for itself once a second (4e8ff70).

| a node could look for | misses |
| --- | --- |
| its record | a store put back from a backup, which has the record |
| the slot before the one that it writes | everything: that slot may itself have been written after the loss |
| the slot that was newest at its last look | a recursive deletion, which works from a listing older than that slot |

So it looks for the first and the last. The look runs beside the appends, and holds one up only if the last good look
began over 5 s ago. That makes the bound hold even if GETs hang, and makes the first append after an outage wait for a
look. We only reasoned about these options, and the simulation has a scenario for each miss in the first and last rows.
On MinIO, emptied under a cluster, the last acknowledged write was sent 0.44 s after the loss (one run).

## Injected latency

Sleeping on a Go timer gave a median of 21.2 to 21.6 ms for 20, with six writers. Leaving the last millisecond to the
kernel gave 20.9 to 21.0 (c3510ef), the client's own time included.

## SeaweedFS

Version 4.18 passed the probe. It answers 412, not 404, to `If-Match` on a missing key, so the contract allows both.
A writer that finds a key locked sleeps a fixed second and then backs off, with no setting for either, so one race of 16
writers takes over a minute. Running the suite's 30 races at once, not three in turn on each key, took it from 227 s to
118 s (043b7f5). A further 15 s went on a new master that waits before it makes a second volume: it is now asked for one.

Its STS took our session policy, and then refused the session a listing of its own prefix. Allowing `ListBucket` on the
objects' ARN cured that, and showed that it refused the session's batch deletions too. We left the policy as it was.

## MinIO

We expected the release of January 2025 to be the easy case. It accepts `If-Match` on a missing key, and the probe
caught that in only some runs: when its stale swap happened to land before its create. On such a store a late swap
brings a deleted record back, and a witness carries on in an empty bucket. The probe now always tries a missing key
(1354edb), so Sluice refuses that release, and the tests put a proxy in front of it. We had no later release to try.

Real STS and real TLS showed three more faults that mocks had hidden. The policy took its partition from the role's
ARN, which MinIO rejects. A private authority could not be named at all, since nodes have no environment. And an
untrusted certificate was retried in silence, like an outage. Reading how sessions are renewed showed a fourth: only the
leader that had started a node knew when its session would end (f40856d).

With sessions of 15 minutes and 20 requests a second (`go test ./test/e2e -run TestAPreview -lapse -timeout 30m`, one run),
a preview whose leader was killed at once outlived its session with none of 20,090 requests failed. With both controllers
paused past the session's end it stopped answering, lost nothing, and every cell answered 3.4 s after they resumed.
