# The admin API, the command line and the dashboard

## Changes that apply once

A deploy is not idempotent: sent twice, it makes two releases, and the first `--wait` then fails as superseded. It
can be sent twice at two levels, by a client whose leader died and by a controller whose compare-and-swap lost its
reply. Each change therefore carries a random id, and the fleet's record keeps the last 32 ids with the release that
each made. The id is written in the same swap as the change, so one mechanism covers both levels. Comparing digests
instead was rejected without a trial: deploying the same program again is how one restarts a fleet or replaces hosts.

A frozen leader keeps its connections open, so a call to it neither fails nor returns. Rather than a short timeout,
which a long poll or a large upload would trip, the client asks the other controllers every 500 ms whether one leads
with a higher epoch. With the leader killed, or stopped with SIGSTOP, one second into a rollout with a 3 s watch,
`deploy --wait` ended with exit 0 after 7.5 s and 8.0 s.

Cell imports and deletes have no record to keep an id in. They are never repeated after a lost answer.

## Shipping a program

The upload is on the rollout's clock. The first version (bfe3805) read the whole executable into memory and began to
compress it on every core while it asked whether the cluster had it, to hide one round trip. That guess was wrong:
fresh memory cost more than the round trip, and creating 300 previews of one program used 176 s of CPU. The second
hashes the file as a stream, and compresses on eight goroutines straight into the request, while the server verifies.

Medians of five runs of `sluice deploy` without `--wait`: a 30 MB program, a 20 ms store, 32 cores with a load
average of about 60.

| program | in memory | streamed |
| --- | --- | --- |
| the cluster has it | 257 ms, 0.44 s of CPU | 142 ms, 0.06 s |
| new | 564 ms, 0.55 s | 427 ms, 0.36 s |

## Listing cells

Asking every node for a whole page and merging took 10.1 s for 100,000 cells on 180 nodes (3a2dbbf), the slowest
command by a factor of fifty. Hashing gives each node about its share of any range of names, so each is now asked
for that share and a margin, and the page ends at the first name after which some node has more (e0b7b4d).
The same list then took 1.4 s.

That version asked the holders that the controller knew of, and warned if a step was under way. The controller hears of
a handoff after it, so an old holder answered truthfully with nothing. During a rollout over 180 nodes, three of four
lists of 100,000 cells lacked about 570, and still exited 0: a backup made from one would have left them out. A node
now says which ranges its answer covers, and the controller asks again until the answers cover every range. In the same
rollout, 25 of 25 lists were whole, in 0.6 to 2.0 s.

The command prints each page of 100,000 cells as it comes, so its memory does not grow with the fleet: about 80 MB for
a million. Fetching the next page meanwhile, and sorting a node's cells once, after the filter, took a list of a million
cells on 10 nodes from 5.8 s to 3.5 s, and its first hundred from 190 ms to 117 ms (means of three, at a load average of about 40).

## Secrets in logs

Logs were at first passed on as the app wrote them. But the usual way for a secret to leak is an app that dies with its
connection string in the message, which is just when someone pastes its log. The controller has the key, so it masks
the secrets of every release in the fleet's history as the log passes. Masking on the host was rejected without a trial:
a node writes straight to its file so that it outlives its supervisor, and there is no process in between.

## Reading fleet files

The YAML library's decoder reports an unknown key by the name of a Go type, and cannot give a line for a value that
is well formed but senseless, such as a maximum below the minimum. So the library parses the file, and a short walk
over its tree fills in the fields and remembers each key's line. A setting's value is the text as written.

## The library in a new app

The module's path is not one that `go get` can fetch, and a path to the checkout breaks as soon as that is moved, or
for a colleague. The `sluice` program embeds the module's source, and `init` copies the packages that the library
imports into the app, about 1 MB. The embedding has to be in the root package, because `go:embed` cannot look
upward. The linker drops it from apps.

## The dashboard has no cookie

Cookies are not kept apart by port, so on one machine any other server on 127.0.0.1 would be sent one, and every
change would need a defence against forged requests. The link carries a signed, expiring token in its fragment, and
the page sends it in a header. The page's files hold no data and are served to anyone.

## The quota on previews' programs

A preview token could upload without bound into the store that its parent depends on. Counting only what previews name
would miss uploads that are never deployed. Counting every program that nobody names would let one fleet's token use
up another's quota. So the leader also [stores who uploaded what](bug-new-leader-forgives-uploads.md), until the sweep deletes it.
