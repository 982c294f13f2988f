# What a request waits for in a handoff

## The question

[With loans](where-the-time-goes-with-loans.md), a full-size rollback had a p99.9 of 264 to 312 ms, and the limit is 250. A rollout's steps had about as much. What lies between a giver's last answer and its heir's first?

This is from that run's traces and samples, and from the code. It changed nothing.

| wait | ms | how we know |
| --- | --- | --- |
| The mark, and every batch before it | a mean 49 to 69, and up to 150 or more | the trace's `append` |
| The heir gets the rest of the tails, and is told | a mean 6 to 8 | the trace's `inherit` |
| The gateway's link to the heir | none, unless it needed a proof | The giver announces its heir before the ranges close. But in that run [a gateway's first call waited for a PUT and a GET](borrowed-tails.md), which is longer than the mark. |
| The gateway's second attempt | one trip | The refusal names the heir. |
| The heir's first connections of SQLite | 0.3 to 0.8 each | processor time to open 16 on a blank cell, in three runs |

## The store was the slow part

The four store processes were 0 to 10% busy before a rollback, and 50 to 80% in each 0.1 s of its steps. They spent about 20 core-seconds on 14,000 requests, so 1.4 ms on each.
A mark takes 22 ms on a quiet store. Every other write of the fleet goes through the same processes, which fits a p99 of 170 to 205 ms. Held requests alone are too few for that.

Of the second rollback's requests, 6,200 were proofs and probes, 1,440 listed a giver's log and tails, and 2,280 read its log, mostly to open connections. 3ba5ab62 removes most of each, and the link's proof with them.
With it, on machines that were robbed more, three rollbacks had a p99.9 of 248, 234 and 422 ms, and took 3.7 to 4.0 s.

The host with the busiest cells was also 80 to 100% busy for the whole of both rollbacks that we looked at, against 40 to 60% before. It starts nine successors like any other. The run has no waits by host, so its share of the slowest is not known.

## Options

| option | verdict |
| --- | --- |
| Open SQLite's connections in a successor ahead. | We guessed that a cold successor was a large part. Its connections are not. Its other first uses were not measured. |
| Open the link when the gateway greets a successor. | The giver's announcement already opens it beside the mark. |
| Let the giver answer reads until its mark is saved. | Not built. It needs the model first, and writes would wait as long. |
| Start fewer successors at once on a host that is busy. | Not built. It lengthens that host's rollback, which is over its target too. |
