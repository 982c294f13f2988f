# Comparing a new release with the old one

The gate saw only errors. Of 24 releases modelled on public incidents it stopped 3, since most regressions answer 200: a missing field, a repeated
page, a write that clears a column, a job that deletes too much. A node has copies of cells and transactions that can be thrown away. So it can run
the same event under both releases, and look.

[The manual](../docs/comparison.md) says what is compared. [The seal](seal.md) and [telling noise from a difference](comparison-noise.md) have their own entries.

## The parts

| part | job |
| --- | --- |
| `protocol/compare` | takes three outcomes, and returns counts. It is pure |
| `node/sealed` | the process that runs a trial on a cell's bytes, and says what was answered and written |
| `node/comparison` | the holder: the standing sample, and a round with one set of three processes |
| `controller/plan/comparison` | which hosts get sets, what an exit means, and the sum |

## Decisions

Only the chosen option of each was built, unless the text says otherwise. The reasons against the others are from thought, not measurement.

**The holder compares.** Outcomes have users' data, and the holder has that already. The controller gets only counts, which add up across holders.

**A set runs one trial at a time, and holders take turns of 50 ms.** The three processes then see the same order, which their caches need, and an attempt to
reach the network belongs to one trial. It also makes the sets the budget: at most four sets, each about one core, whatever the fleet's size.
Trials side by side would have been faster, and would have lost both.

**`App.Admit` is compared by itself.** The plan was to skip an `Admit` that fetches keys, and run the handler for the holder's caller. That alone could never
show who is let in, and two of the development set's 25 bad releases are only wrong there. So a process keeps its network until it has admitted a few
reads, as a successor does today, and has its keys when the seal closes. The holder's caller is the fallback.

**Calling out is a difference, and not always void.** A trial that tried the network counts if all three tried, and all ended as the real event did. So a tracer voids
nothing. If only the new release tries, that is the difference, whether or not it hides the error.

**Rows are compared by what they hold.** The process reads each table before and after a write, in the old schema's columns, and keeps the rows that have no twin.
So an upsert equals a delete and an insert, and a new column is no difference. SQLite's update hook misses tables without a row id, and gives no old values.
The cost is a read of the whole cell for each write. So cells of over 4 MiB share a quarter of a set's time, and those of over 32 MiB are left out.

**The standing sample has sorts.** A route's samples are sorted by status, by the names in the query, and by the rough sizes of the body, the answer and the cell.
Each sort keeps four. So page two, an empty list and a large cell each get a trial, with no rule for any of them. The route that has had the least *time* goes next,
so that large cells cannot use up a round. The sample adds 8 allocations and 0.4 kB to a read that has 117 and 11 kB (`BenchmarkARead`).

**The way back runs on the third process only.** After the new release's write, the old release fires the timer that it set, takes the letter that it sent, and serves
three of the cell's reads. It also runs the event on the newly migrated cell. Only a failure or a refusal counts. If both old processes did this extra work, their
caches would agree with each other and not with the new one's, which looks like a difference. In one alone it looks like noise.

**An exit needs a second start.** A purge or a kill ends sealed processes too. The new release differs only if it alone has ended twice, each time after the old one had answered.

## What went wrong

- The first round looked for a cell's timers only in the cell's first sample. That sample was often from before the timer was set. A test of a quiet fleet hung on it.
- A round's time first ran from its order. A slow start would have used it all, and the release would have passed on one sample. It now runs from when all three processes answer.
- Migrations first had the event's patience of about a second. A slow one on a large cell would have been a difference.

## The first version, on the development set

`sluice bench releases --steps corpus --set develop --cells 200`: real processes, 4 nodes on 2 hosts, 400 requests a second, and default rollout settings. The set is
model-written. The comparison's author had read it, so these figures are an upper bound. The held-out set was not run, nor was this set with the comparison off.
The machine was overloaded, and the clusters had the lowest priority, so no time is given. Each release ran once.

| releases | how many | outcome |
| --- | --- | --- |
| bad | 25 | 22 stopped, all before any user met them: 6 by a verdict of the present gate, and 16 held by a difference |
| good, that change no answer or only add | 11 | none held |
| good, that change answers on purpose | 4 | 3 held, and none judged bad. The fourth only rewords refusals |

The target is nine in ten, and 22 of 25 misses it. A comparison had from 75 to 1,343 samples, and most had about 1,000. An `Admit` counts as one of its own.
Where the gaps were looked at, they named one route, which needs the network.

| missed | why |
| --- | --- |
| `charge-subtotal` | The wrong amount is inside a task's closure, and tasks are not run. |
| `body-unclosed` | It leaks a connection to a service, which a sealed trial cannot reach. |
| `patch-clears` | That run compared only 360 samples, and most likely had none that shows it. In five later runs, with 484 to 602 samples, it was held each time. |

The 11 harmless releases then ran 49 more times, with other seeds and a watch of 1 s, and none was held. That is none in 60, where the target asks for 100.
A time limit of the script cut that series short, and the runs that it ended are not counted.

## What the misses led to

Each change has a test in `node/comparison` or `protocol/compare`. The set was run after groups of changes, so only the first two rows have a gain of their own on it.

| change | why, and what else was weighed |
| --- | --- |
| Samples are also sorted by the keys of a JSON body. | `patch-clears` shows only on a request that lacks one key. It was held in both later runs, once with only 162 samples. |
| Tasks run for 100 ms, and the bodies of outgoing calls are compared. | It holds `charge-subtotal`. The supervisor sees only TLS. Replacing `http.DefaultTransport` would crash apps that clone it. Its `Proxy` function sees each request, and a clone keeps that. Only calls that all three runs make to one address count, since a sound release may batch or cache its calls. |
| Goroutines carry their trial's number as a profiler's label. | Counting them after each trial cannot tell a leak from work that ends a second later. With the label, the round's end counts the trials whose goroutines are 2 s old. |
| A difference in a cell that the processes have met is confirmed under a new name, [and now in fresh processes](bug-renamed-cell-hides-a-difference.md). | A cache by cell name goes stale, since no trial's write lasts. Using one state of each cell would starve a fleet of few cells. A cache whose key lacks the cell, as in `shared-cache`, still differs. |
| A row in the copy counts the effects so far. | A savepoint that undoes a letter sets the row back. The outboxes could not serve, since a broadcast with no subscriber is in none. |
| A cell first gets the old release's waiting migrations. | The fault suite found this false difference when the comparison was turned on. Its releases alternate between having a column and lacking it, and only the old runs added it. |
| One request of each route and status follows its cell. | A fleet that is deployed daily would never have a sample of a weekly route. The state is too large to send in a step, so the request runs on the cell as it is then. A taker refuses samples for a minute after a purge, since they may have been on their way. |
| The first process of a set adds up each route's time. | With 45 holders to a set, each would have begun with the same common routes, and used its overtime for them. |

Sealed processes were thought to lack a lower priority. They had it all along, from the previews' sandbox.

The set then had 24 of its 25 bad releases stopped, all before any user met them, with 162 to 454 samples on an overloaded machine. `body-unclosed` still passes.
One run in between had 23: `charge-subtotal` was [hidden by noise](comparison-noise.md#keys-that-are-users-data). No harmless release was held in 68 runs at default settings, nor in 55 of the build before.
Both series were cut short to free the machine, and the runs under way then are not counted.

At the end, with [the guards against stalls](differences-by-chance.md), the set ran twice more, on 32 cores under a load of about 90 to 180. It had 23 and 24 stopped. The further miss was `discount-twice`, which needs a checkout with a coupon.
About 15% have one, and other runs compared 3 to 10 checkouts, so it most likely had no such sample. Run by itself, it was held 8 times of 10. No harmless release was held in 220 runs.

## What it costs

The same commit with and without sealed processes and the standing sample, in turn, on an idle machine of 32 cores, with `--watch 10s`.

| measure | without | with |
| --- | --- | --- |
| `one-machine`: rollout, s | 16.6, 16.4, 16.4 | 16.5, 16.4, 16.4 |
| p99.9 of waits during the rehearsal, ms | 41.9, 40.2, 38.3 | 44.0, 40.2, 39.8 |
| processor seconds of the whole run | 505, 476, 465 | 527, 514, 485 |
| `many-nodes`, 180 nodes: rehearsal, s | 5.24, 5.11, 5.16 | 5.35, 5.38, 5.39 |
| rollout, s | 23.6, 35.0, 23.0 | 23.3, 28.0, 23.3 |
| p99.9 of waits during the rehearsal, ms | 98.0, 56.0, 51.1 | 55.4, 52.2, 69.7 |
| samples compared | | 812, 1,156, 1,148 |

The fifth of a second at 180 nodes was not traced, and nor was the one slow rollout of each kind.

## The canary's share of requests

A canary took the busiest ranges that fitted its share of the cells, so the biggest customers met each release first. It now also keeps to that share of the requests.
A strict share would leave a quiet fleet's canary with nothing to judge, so it may always have twice `minRequests` a second, and one range that has requests. No transcript changed.

## What is left

- Memory that a trial leaves behind [was compared only later](memory-left-behind.md).
- What follows a call to the network is not seen. Recording the holder's own calls, and replaying their answers, would cover that.
- A task's writes are not compared. Outgoing calls and goroutines are seen only in Go apps.
- A cache whose key is the caller, and not the cell, can still go stale and differ.
- Each trial carries its whole cell. Reading pages on demand would let large cells in.

## The held-out set

It was run once, after the gate's last change, with the machine's load between 60 and 140. Until then nobody who worked on the gate had read it, but for a line or two that searches had shown.

| releases | how many | outcome |
| --- | --- | --- |
| bad | 25 | 22 stopped: 16 held by a difference, 4 by errors in the rehearsal, and 2 at the canary, which had 3.9% of the cells |
| good, that change no answer or only add | 11 | none held |
| good, that change answers on purpose | 4 | all held, and none judged bad |

That misses nine in ten by one release. The development set had given 23 and 24, so it flattered the gate by one or two.
The causes below are from reading the releases afterwards. None was traced or run again, and the gate was not changed for them.

| missed | likely cause |
| --- | --- |
| `setting-unsaved` | It shows only on a request that changes one setting. The routes that differed in other releases had between 2 and 13 samples each, so this one may have had no such request. |
| `full-scan` | A query lost its index. In cells this small that may take less than four times the steps. |
| `cache-grows` | It keeps one page of messages for each request, and memory counts only from 64 KiB an event. |

The two that reached the canary were a lock that is never released, and a task whose call to a service is unsigned.
