# Harm that a release does without failing a call

## Problem

An independent tester (a model) got two bad releases past the gate. Neither failed a call of its own.

- A storage quota that was far too small reached every cell, and most writes then got 503. A call was counted when the app's code returned, which is before the commit that the quota refuses.
- A release sent mail that the old one could not read. The failures were on the old release's nodes, so they made the *old* release look worse, which raised the limit for the new one.

## Refusals

I went through each of `limits`, asking where a value that is too small shows.

| limit | before | now |
| --- | --- | --- |
| `cell`, `handler`, and `body` for an answer | a failed call | the same |
| `storage` | a good call, and then a 503 | a failed call, counted once the commit is taken or refused |
| `sockets` | not counted | a failed call |
| `body` for a request | a 413 from the gateway, **on every cell at once**, since gateways had the newest release's limit | Gateways keep the largest limit until the release has settled. Its own nodes answer the 413, and count it. |
| `memory`, `cores` | an overload, which was excused since calls cost no more than before | no excuse if the release has lowered one, and the old release was not overloaded |
| `disk`, `grace` | nothing is refused | the same |

| option | verdict |
| --- | --- |
| Compare each node's total of refused requests, which nodes already report. | Not built. It includes a slow store and damaged cells, which are no release's fault. It has no routes either, so a fleet whose writes are 3% of its traffic would pass with all of them refused. |
| Refuse a quota below what the fleet stores. | It covers one limit, and misses a quota that is only just enough. |
| **Count each refusal as a failed call of its route** | Chosen. All that the judge knows of routes, single cells and shared faults then applies. |

**Only a lowered limit counts.** At first every such refusal counted, and I took a quota that fills in a release's minute to be like another service's outage. That was wrong: an independent tester (a model)
had a sound release rolled back, which freed no space. In `TestUsersWhoFillAnUnchangedQuotaStopNoRelease` the verdict was "798 of 860 requests were refused", with the same limits as before.

| option | verdict |
| --- | --- |
| The judge subtracts refusals. | Not built. By then they are mixed into each cell's past and into the fair sample, and do not say which limit they were for. |
| A node is told at its start which limits its release has lowered. | Not built. The old release's nodes must count the same refusals, or a fleet that was full already would condemn the new one. |
| **Each order for evidence names the limits that are on trial** | Chosen. Nodes of both releases count refusals for those alone. Under any other limit, a call that the quota refuses counts as the app ended it. |

A release that keeps the quota and fills it far faster gets no verdict, as in version 0.3.0, and the manual says so. Refusals cannot tell it from users who write more. That would take the bytes stored by each call, which nodes do not report.
A release that lowers the quota can still be blamed if users would have filled the old one too, or if the fleet is full and its old nodes are of version 0.3.0, which count no refusals.

**What failed.** The first test tried the quota, rolled back, and at once tried the limit on bodies. The second canary refused every write and got no verdict in two minutes, in both runs. Alone, each limit got its verdict.
By reading, the second canary had the same cells, which came to it failing and were excused. That rule is older, and is what lets a fix take over damaged cells. With hardly a call between the two canaries, nothing tells damage from a second fault.
So at first the rule stayed, and the case became [the known issue N72](changed-fault-tests.md).

The excuse lasted far longer than it had to: each failure costs a cell 12 good calls, up to 60, and that debt went with it through the rollback. Now a node hands on no debt for a cell's series that has had calls there and failed none.
The known issue's test, which deploys as soon as the rollback ends, then got its verdict in 5 runs of 5, after 52 to 292 refused writes. It had refused 1,178 with no verdict.
The price is that a damaged cell whose few calls all happened to work counts against the next release, if that fails on it too.

A cell with no call in between still kept its excuse, which was the rest of N72. The other options below are from reasoning.

| option | verdict |
| --- | --- |
| A node hands on only the faults that it has seen itself. | Not built. After two deploys in quick succession, cells that have always failed would be excused on the old release, and counted on the new one. |
| Run the old release on a copy of each excused cell that fails. | Not built. It tells damage from a second fault exactly, but needs sealed processes for as long as the watch. |
| **A debt that arose under the release which a rollback leaves excuses only that rollback** | Chosen. The handoff's order says that it rolls back, and the debt travels with one more bit. A cell that came to the bad release failing keeps its excuse. |

Such a cell reaches the next release as an unknown one, and not as one that has worked, so it cannot earn the verdict `cells`. If it is damaged, and the rollback never had a call for it, its failure now counts against a sound release.
That errs towards stopping, and its users do get errors.

A deploy with no rollback must still excuse those cells, since it may be the fix. But an excused failure no longer counts as having tried a route. So a canary that has only such failures is unproven, and rests each time that its share doubles, until cells with no excuse have been called.

## Mail

A parcel names its sender's release. A node of an earlier release counts such a delivery in a series of its own, which the judge holds against the sender's release and compares with the old release's mail.

| option | verdict |
| --- | --- |
| Count the failed receipt on the sender's node. | The same failure would still be among the old release's own, and so excuse itself. |
| Count it by recipient, as other mail is. | Mail often goes to a few busy cells, and the judge rightly gives no verdict for one cell. |
| Count it by sender, always. | One recipient that has always failed would look like many senders that fail. |
| **By sender, unless the recipient fails on other mail too** | Chosen. |

A recipient that has no `OnMail` yet is no verdict, since its letters only wait for the release that has one. A rollback is not judged by this series: it delivers what the undone release has sent.
Both nodes must be built with version 0.4.0.

**Tests:** `TestALimitThatIsTooSmallIsStoppedAtTheCanary` and `TestMailThatTheOldReleaseCannotReadIsStoppedAtTheCanary`, on real processes.

## An overload that was called latency

On a busy machine, the test of a release that needs too much processor once got the verdict `latency`, after 8 s. One overloaded node takes 15 s to earn `refusals`, and its calls were slow meanwhile.
The verdict was right and named the symptom, so it now begins with the overload whenever the release is at fault for one. The test is unchanged, and `TestSlowCallsOnAnOverloadedNodeAreBlamedOnTheOverload` has the case.
