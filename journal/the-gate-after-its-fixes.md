# The gate stops no more good releases than before its fixes

`go test ./internal/controller/judge -run Healthy -rollouts 10000 -v`, with seeds 0 to 9,999:

| build | stopped by chance | blamed for an outage that began as the last cells moved | in 1,000 |
| --- | --- | --- | --- |
| fa2ef7c | 7 | 25 | 3.2 |
| with the fixes | 7 | 25 | 3.2 |
| with those of N41 and of R7's heirs | 7 | 25 | 3.2 |

The same seven seeds are stopped by chance in the first two. An earlier run had given 2.7. This simulation has one deploy for each fleet, so it says nothing of
[a probation](bug-two-settings-hide-a-program.md), whose rate of false verdicts has not been measured.

Fresh seeds of the cluster's simulation, from 771000000 on: 600 of `Careless`, 600 of `Rehearsed` and 60 of `Rolling` passed. `Controlled` passed 572, and then found
[a step on a replaced node's report](bug-step-on-a-fenced-nodes-report.md), which is older than these fixes. With that mended, 200 from each of 771000572, 772000000 and 773000000 passed. That simulation has no gateways.

While mending that, a change that only made the planner look at nodes 0.12 s sooner failed transcript 51. There a replacement on a host with a working store has been up for its 10 s at about the moment
when the old nodes save again, so one of those may be given up. No data is at risk, but the transcript passes by a narrow margin.
