# A bad release took a route's samples out of its fix's comparison

**Found by** an independent tester of the gate (a model), in 2 of 2 runs. 0.4.0 has it too.

**How it showed.** Only the busiest cell uses a route, so release 2 got it first, and was judged bad at a stage of 50%. Its fix blanked that cell's rows in that route, and passed with no difference from release 1, and nothing listed.

**Cause.** A bad release is no standard, so its holders take no part in the comparison. Nobody else had a sample of the route, or knew of it.

**Open** (GATE2). No fix was built, since none of these is small.

| option | why not |
| --- | --- |
| Compare those holders with their own release. | Each repair would differ from the fault that it mends. |
| Hold the fix for the routes that only they have. | No try could finish those, so a sound fix would wait while users meet the fault. |
| Compare their samples with the last good release. | This is the likely fix. But their cells may have the bad release's migrations and writes, and it may have routes that the good one lacks. |

**Test.** `TestGATE2ARouteThatOnlyABadReleaseHasSamplesOfIsNamed` is expected to fail.
