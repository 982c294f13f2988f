# A bad release took a route's samples out of its fix's comparison

**Found by** an independent tester of the gate (a model), in 2 of 2 runs. 0.4.0 has it too.

**How it showed.** Only the busiest cell uses a route, so release 2 got it first, and was judged bad at a stage of 50%. Its fix blanked that cell's rows in that route, and passed with no difference from release 1, and nothing listed.

**Cause.** A bad release is no standard, so its holders take no part in the comparison. Nobody else had a sample of the route, or knew of it.

**What is mended.** The result now says that it has left out the samples on that release's nodes. That holds nothing, and waits for no node. It cannot name their routes, which the leader does not know.
`TestTheSamplesOfABadReleaseAreNamedAndDelayNoRepair` fails without it.

**Open** (GATE31). Those samples are still not compared.

| option | why not |
| --- | --- |
| Compare those holders with their own release. | Each repair would differ from the fault that it mends. |
| Hold the fix for the routes that only they have. | No try could finish those, so a sound fix would wait while users meet the fault. |
| Compare their samples with the last good release. | It was built, and left out. See below. |

**The attempt.** The bad release's holders got a set of their own, whose old processes ran the last good release. Only certain differences counted, on routes that no sound holder had tried and that the good release did not answer with 404.
Nothing of theirs could be unfinished. On real processes, in one run each, the tester's faulty fix was held, and a sound one passed.

It was left out for three reasons.

- A bad release's node is the likeliest to hang. In the planner's test, one that never finished delayed its repair by 35 s, where the comparison now takes 0.3 s. Such holders need a shorter time of their own.
- A 404 does not tell which routes the good release lacks. By the rules of the comparison, an app that answers unknown paths with a page would hold each fix of a new route. The run that was to show this failed in its set-up.
- It was not tried on cells that the bad release has migrated or damaged, or with releases of two protocols.

**Test.** `TestGATE31ARouteThatOnlyABadReleaseHasSamplesOfIsCompared` is expected to fail.
