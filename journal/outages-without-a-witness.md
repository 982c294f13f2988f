# Outages that the old release never met

The judge stops 3.2 of 1,000 simulated sound releases, and the target is 1, without stopping fewer bad ones. **That is missed.** Of 10,000, seven are stopped by chance. In 25 more, a service that
one route needs fails just as the last cells move, so the old release has no failed call to show for it.

Two excuses were built, each as one condition in `Trial.weigh`. The first is the commit "Try excusing a route that fails once the old release is gone". The runs are those of
`go test ./internal/controller/judge -run 'Healthy|BadReleases' -rollouts 10000 -v`, with two more flaws, which are the last rows.

| a route that fails once the old release is gone | is judged | is excused if it has ever worked on the new release | is always excused |
| --- | --- | --- | --- |
| sound releases stopped, in 1,000 | 3.2 | 1.4 | 0.7 |
| of 40 in which a route with 2% of calls fails | 33 | 33 | 27 |
| of 40 in which a fifth of one route's calls fail | 27 | 7 | 7 |
| of 40 in which a route with 0.2% of calls fails | 37 | 37 | 0 |
| of 40 in which a route begins to fail once all cells have moved | 33 | 0 | 0 |

The counts for the other seven flaws were the same. Neither excuse was kept. The last row and an outage give the judge the same counts, so no rule on those counts can part them.
A release that uses up a pool of connections is such a case. A false verdict here says that a route really is failing, and moves no cell unless `--rollback-on-failure` was given.

Resting longer before the last steps was not tried. It would help in this simulation only because its long outages begin while half of the cells are on the old release. Real ones can begin in the minute afterwards.

What could part them is a witness: start the old release again when such a doubt arises, and have it replay the reads that failed. That is not built.
