# Blame only by comparison

## The problem

Nine known issues said that a release was blamed for something that it had not done, or passed although nothing was known. Each earlier mend had moved a threshold: three hosts in place of one,
a second host for a crash loop. A threshold only says how much bad luck it takes.

**The rule.** A release is blamed only if the old one does better at the same time, or did at the same age. Otherwise it waits, as unknown. A change of behaviour is a question for a person.

## What follows from it

| issue | before | now | test |
| --- | --- | --- | --- |
| GATE1, K2.7 | Three failed starts were `never ready`. | A **control**, an empty node of the old release, must start on a host where the new one has failed. | `TestThreeBadHostsBringNoVerdict`, `TestAnOutageThatOnlyACanarysStartsMeetIsNoVerdict` |
| GATE1 | A crash loop on two hosts sent its cells to the next release, even a held one. | Every host that has room is tried first, with no pause between them. | `TestSeveralHostsOnWhichNodesDieTakeNoCellsPastAStage` |
| HOLD4 | A cache that took 5 s to fill was `hangs`. | Nodes report how long they failed before they first worked. A new node gets twice the old release's time. | `TestAReleaseIsNotBlamedForAWarmUpThatTheOldOneHadToo` |
| HOLD5 | The fix for a release that no longer starts waited as `unfinished`. | It goes out uncompared, once the old release has failed to start beside it. | `TestAFixGoesOutUncomparedOnlyIfTheOldReleaseNoLongerStarts` |
| HOLD6 | A 404 on purpose was `rejections`. | It is a row among the differences. Once that is accepted, the canary does not count the route's refusals. | `TestARehearsalsRefusalIsOneMoreDifference`, `TestRefusalsThatWereAcceptedAreNoVerdict` |
| HOLD7 | One 503 from a check was a verdict. | Three failed rounds are. Fewer hold the rollout until three in a row have passed. | `TestChecksMustFailThreeTimesForAVerdict` |
| K2.9 | A costly release passed during a flood. | It stays on trial until the flood or the overload ends, and is judged then. | `TestACostlyReleaseIsNeitherBlamedNorClearedDuringAFlood` |
| K2.11 | A setting was rolled back with the program that it cured. | It is spared if it does, at that moment, all that the program fails at. | `TestASettingThatCuresItsProgramGoesOn` |
| K2.13 | A program that came back never finished its trial. | Its baseline is set aside for a day, and taken up by a rollback to it. | `TestAProgramThatComesBackFinishesItsTrial`, `TestAProgramThatComesBackIsNotBlamedForBeingSlowerThanItsFix` |

## Options

Only the chosen ones were built, unless it says otherwise.

| question | chosen | rejected, and why |
| --- | --- | --- |
| When a control starts | When the verdict would have come, which is then one start later. | Halfway through `readyTimeout`, which was built first: a starved host gives two starts twice the time of one, so a program that spins got its verdict twice as late. At each failed start: more work in trouble. |
| A crash loop on many hosts | Try them all. It costs one start and one crash a host. | A node of the new release as a witness: a fault that only nodes with these cells meet would clear the host. |
| What is known of a warm-up | The node notes the failures that began before a route's first success. The upper quartile of the old nodes counts. | Excuse every node's first 30 s: each bad release would get its verdict that much later. Excuse it if the old release has ever hung: that is no comparison. |
| HOLD5 | Real nodes decide, through the trial that rescues already had. | Go by the sealed processes alone: a program that merely cannot be sealed would let its successor out uncompared. |
| HOLD6 | Make the rehearsal's refusal a row. | Drop it, as a rollback's trial does: a route that needs the network is rehearsed, but not compared. With `--urgent` or `compare: report` nobody would be asked, so there it is still a verdict. |
| A check that fails now and then | Failures add up until three rounds in a row pass. | Three failures in a row: a check that alternates would hold the rollout for ever. |
| K2.13 | The third way of [that entry](one-state-for-a-release.md). | Its other two gave false verdicts. |

**A wrong first version** dropped a young node's failures. A release that then failed for ever got no verdict: every cell had failed already, so none was left for the fair sample.
They are now kept aside, and count if the route has not worked by the end of the node's youth.

**The rehearsal had the same fault.** On real processes, an app that hangs for its first 5 s went live, but one that answers 500 for as long got `errors` after 1.3 s: its successor was cold, and its holder warm.
Such requests are now rehearsed once more, after twice the old warm-up (`TestRequestsThatFailInAWarmUpAreRehearsedOnceMore`).
That app then got no verdict, but waited as `unfinished`, since sealed processes are cold too. A dry run knows of no warm-up, and still reports `errors`. That is what is left of HOLD4.

**Costs.** A release that never starts gets no verdict while the old one does not start either, and its rollout waits. A dry run, a preview and a rollback have no control.
Nodes of 0.5.0 report no warm-up, so the first release after them is judged as before. If one route's refusals are accepted, those of requests that have no route of their own are not judged.

## No bad release was lost

One run of the set `develop` (2 nodes on one host, 200 cells, 100 requests a second, on a machine under a load of about 200) stopped or held 24 of its 25 bad releases. `body-unclosed` passed, [as before](stored-samples.md#cost). None of its 11 harmless ones was held.
The rehearsal or the comparison caught all 24, so this says little of the live judge. That still passes its own simulations of sound and bad releases, unchanged.

## What no fix can reach

**An exit whose status is lost (K2.12).** Take two runs, in which the supervisor and `sluice-parent` are killed. In one the app then calls `os.Exit`, and in the other its node is killed with them.
The kernel gives a status only to a parent or to the holder of a pidfd, and both are dead. The node runs no code of Sluice's in either run, so its files and its log are the same. Any rule gives both runs one answer,
and killing a host's processes must not condemn a release. So it is unknown, and is treated as any lost node is: a canary's watch begins again, and the next exit has a parent to see it.

**A crash that a host causes (GATE1).** A host with bad memory that ends one process with `SIGSEGV` leaves just what a release that crashes once in a million calls leaves. A control proves nothing, since neither need happen again.
`crashes: 0` asks for a verdict on that. If the old release's nodes crash too, that is an excuse already.

## What is left

These need a witness that can serve: the old release, started again, running what has just failed. That would settle reads. It cannot settle a write that calls another service, since the call would be made twice.

- An outage or costlier requests after the old release is gone (K2.7). The old release did do better at that age, so the rule allows the verdict. [Excusing it](outages-without-a-witness.md) lost all 33 late faults.
- An earlier release's damage to an idle cell, and letters that a bad release posted and never tried (K2.11).

## A second reader

A tester (a model) who did not write this read it, and tried it on real processes.

**The warm-up hid other faults.** Two ways were found, both only for an app whose old nodes had warmed up.

| fault | seen | now | test |
| --- | --- | --- | --- |
| One report without a failure, in any series, ended the hold. Other routes' failures stayed aside, and were dropped whenever one call worked. | In the judge's test, a route that never worked looked good from 5 s to 10 s, which is longer than a rollout. One that failed three quarters of the time never got a verdict. | The hold is for each series, and a route that has worked on a node gets no more excuse there. | `TestAWarmUpHidesNoOtherFault` |
| The second rehearsal has new samples, and so forgot a rare route that had failed in the first. | On real processes, a release whose read failed after a call to another service reached every cell. | Such a route is `unfinished`, unless it is rehearsed again or compared in full. With no comparison to hold it, it is left to the canary. | `TestARouteThatFailedWhileColdWaitsUnlessItWasCompared` |

To rehearse until the route is called again could wait for ever, and a verdict would blame a sound release. Neither was built.

**Both proofs hold.** That of K2.12 is of every watcher: a third process with a pidfd would only be one more to kill. That of a host's crash needs no more than the two equal records.

**The changed tests are as strict as before.**

- `TestAReleaseThatSpinsAtItsStartIsNeverReady` keeps its six limits. Only the new program spins now, as the control must start.
- The oracle `uncompared` allows just what the manual now promises: an acceptance for the release before, if that has the same program and has not reached every cell.
- The two set-ups in `controller/plan` spread their losses over all hosts, which the new rule needs, and expect the same orders.
- Both mutants that were aimed anew are caught, and the tests that they left still run.
