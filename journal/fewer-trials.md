# Why the mixed app took half a minute to compare

## The problem

Each comparison of the fault suite's mixed app took 25 to 31 s on quiet cores, so `TestEveryFaultOnMixedWork` took 826 to 1,175 s of its 1,200.
**The guess was wrong** that a second try waited out its 25 s. A log of each trial showed no wait at all. It showed too much work, on three nodes and two sets:

- The app's bodies and answers have every size up to 256 KiB, and each doubling of either was a shape that must have a trial.
- Each set tried every shape of its holders. The two sets had nearly the same ones.
- A stored sample was a duty of its own, even if a node had just compared that very shape. Those were about two fifths of the trials.
- A second try stopped beginning shapes after 15 s, and a third then began with new processes, and with the shapes that had come meanwhile.

A profile of the sealed processes had no peak. Of 27 processor-seconds in two deploys, gob's decoding of cells took 20%, finding the changed rows 18% and the app 13%. So the lever was the number of trials.

## Three rules

| rule | what it gives up |
| --- | --- |
| Past 1 KiB, a shape spans four doublings of a body or an answer. Nodes still keep a sample of each doubling, and try it as time allows. | A starved host may miss a fault that needs a body of 8 KiB, and not 4. Fewer samples of long bodies are stored. |
| A node's own sample stands for the stored ones of its shape, if it was compared in the very state that its event found. One that has differed always runs. | A second sample of a busy shape is no longer certain. |
| In a later try, orders carry the shapes that any holder has tried so far. | The same, for a second set's. |

| deploys of the mixed app | samples compared | of those, stored | tries |
| --- | --- | --- | --- |
| before | 223, 174 | 67, 79 | 3, 3 |
| after | 95, 72 | 2, 16 | 2, 2 |

Those are the first two deploys of one run each, 6 s after the last, on a shared machine at a load of 35 to 60. The rules were not counted apart, and no time from that machine is a figure.

| other option | why not |
| --- | --- |
| Let a stored sample stand for a node's own | It may be hours old, with a token that has expired, and still count as tried. |
| Let any trial of the shape stand for the stored one | An inherited read that now gets 404 counts as tried, and shows nothing. |
| Choose the smallest cell of each shape | It costs a quarter as much, and an empty cell shows few faults. |
| Send each cell to a process once, and not with each trial | At most a fifth, for a cache with its own bounds and purges. |
| Share shapes in the first try too | That ends by the clock, and the leader would sum 1,000 holders' lists on each pass. |

## Later tries and their neighbours (STORM7)

A later try runs at a node's priority, since [the low one made sound releases wait](storms-on-starved-hosts.md#trials-copies-and-packs). A host took four such sets, and turned fleets away only once its requests already queued.

**The supervisor now gives that priority to one fleet for each two of its cores,** or of its quota, and to at least one. A set runs one trial at a time, so later tries leave half of the host to its users.
On one or two cores, a try takes what one busy request would. A fleet that is turned away waits as for a full host, with its time stopped, so it loses no try.

| other option | why not |
| --- | --- |
| Run the others at the low priority meanwhile | Those tries fail on a busy host, and use up the four that a release has. |
| Rest between trials while requests queue | The try's time would have to stretch with it. It bounds one set, and not their number. |

A unit test shows the rule. It was not run with hundreds of fleets. One that waits for over ten minutes is `unfinished`, and is compared again by itself.

## `strict-postcode`

[That release](rules-for-the-comparison.md) shows in two of seven requests of one route. With the three rules it was held in 3 of 4 runs, four at once on a busy machine.
Each comparison that held it had only five samples of the route, with which one in five must pass. The log showed two ways in which a second try wasted its time.

- It began each sort with the newest sample, which the first try had just run. Those that no try has taken now come first.
- Sequences could take a tenth of the try's 29.5 s, all of it out of the 4.5 s in which further samples are run. They now get a tenth of that, or of the time that the try has taken.

After both it was held in 7 of 8 runs, two at once, at a load of about 120 on 32 cores. Those still compared only four to six samples of the route, so the miss is what chance predicts, and neither change is shown to help it.

## `shared-cache` passed

With fewer trials, the test of that release failed once in CI. Its cache lacks the customer in its key, so it shows only once one process has run the route for two cells. No rule asked for that. Further samples had supplied it by chance, as the stored ones did that a node's own now covers.
**The guess that the set ran too few samples was only half of it.** Two runs on two busy cores each logged every trial of `GET /summary`. Of eight rounds of a holder, six ran one sample and one ran two.
Six samples differed, and three of those were then dropped as a stale cache. [Fresh processes](bug-renamed-cell-hides-a-difference.md) first ran the holder's own last sample of another cell, and it had none: another holder or a sequence had filled the set's cache. That hole is older, and one sample for each holder made it the usual case. Both runs still held the release.

Two rules replace the chance. A mutant of each fails a test in `pairs_test.go`.

- Once in each set, a request that was served and wrote nothing is followed in the same turn by another cell's of its route, however late it is. That is at most one more trial for each such route, and none if the second has a shape that was due.
- Fresh processes first run any such request that the holder keeps, if it has run none that was served.

| other option | why not |
| --- | --- |
| Let stored samples run again, though they are covered | It brings back two fifths of the trials, and two holders can still run one each. |
| Make a second cell due, as a shape is | Holders take turns, so each would run its first sample of every route before any ran a second. |

With both rules the test passed 8 of 8 runs, made in the same way. 37 samples differed, and none was dropped. The rules were not counted apart there.

It is still left to chance if the holder that runs the route has samples of only one cell, if both cells have the same answer, or if the route writes. A second trial that is cut off is not reported, unless its shape was due.

## Partners for writes and stored samples (GATE38)

A second reader (a model) found that the preference for a partner with the same URI never applied, since a URI names its cell. So a cache by id showed only if the first partner happened to have that id.
And a stored sample was no partner, so a route that was last called before a restart had none.

**Any event that was served now gets a partner, which may be a stored sample.** It is chosen by the path and query below the cell, then by an answer of another length. That is at most one more trial for each route in each set.
`TestAPartnerIsFoundForAWriteAndAmongStoredSamplesAndHasTheSameTarget` fails in each of its three cases without that. A holder that has only one cell's sample of the route still leaves it to chance.

## Both older sets, with fewer trials

Each ran once with `--cells 200 --rate 200 --parallel 4`, at a load of 60 to 280 on 32 cores. `develop` ran before the change above, and `heldout` after it. A first run of `heldout` filled the disk after five releases, and does not count.

| set | bad releases stopped | harmless ones passed | changes on purpose |
| --- | --- | --- | --- |
| `develop` | 24 of 25, all before any user met them | 11 of 11 | 3 held, and the rewording passed |
| `heldout` | 21 of 25, and 19 before any user met them | 11 of 11 | 3 held, and `prefix-search` passed |

| passed | why |
| --- | --- |
| `body-unclosed` | It leaks a connection after a service's refusal, and a sealed call gets no answer. |
| `setting-unsaved` | Its write follows a call to a service. [The earlier guess](comparison.md), that no sample had the setting, was wrong: no sample can show it. |
| `full-scan`, `cache-grows` | They passed 0.4.0 too, and were not looked into again. |
| `private-search` | 0.4.0 stopped it. In four more runs it was held three times, by 1 of 12, 2 of 8 and 4 of 9 samples. At one search in five, ten samples miss it once in nine runs. |

The last is `strict-postcode`'s case again, as `prefix-search` may be: a fault that depends on the data, and not on the shape, needs more samples than a busy host has time for.

## A floor for each route

**Time bounds a route's samples, and not their supply.** A fleet of four nodes has two sets, whose 4.5 s go to about 35 routes. Each node tried 0 to 5 searches in a round, and ended with 3 to 24 still waiting.

**In a fleet of up to eight holders, a round that has done all that it must goes on with the routes that have had fewer than 24 trials.** Each set has its part of those, and the route with the fewest goes first.
A first try may take its time once more for that, and a later one the 15 s that it has for shapes. A first try that has left a shape does not, since another follows. A route that stays below the floor holds nothing.
Orders carry no floor in a larger fleet, or for a release that nothing can hold. At one sample in five, 24 miss a fault once in 200 comparisons, and 12 once in 15.

Each run had `--cells 200 --rate 200` and four nodes, at a load of 80 to 165 on 32 cores. The samples are the route's, in the runs that held the release.

| option | `private-search` held | samples | `strict-postcode` held | samples |
| --- | --- | --- | --- | --- |
| 0.5.0 | 8 of 8 | 10 to 21 | 3 of 3 | 7 to 15 |
| fewer trials | 10 of 11 | 10 to 19 | 8 of 8 | 8 to 11 |
| a floor, with 4.5 s more in each try | 7 of 8 | 8 to 23 | 7 of 8 | 15 to 21 |
| **a floor, with 15 s in a later try** | 8 of 8 | 29 to 34 | 8 of 8 | 23 to 28 |

With the last, the 22 harmless releases of both sets passed, once each.
So few runs cannot tell those rates apart, and the gain shows in the samples. **The guess that fewer trials had lost much was wrong:** 0.5.0 tried a median of 17.5 searches, against 13, and could miss too.
The third option's miss of `strict-postcode` came after about 20 trials of the route, some perhaps of the same samples. Chance explains that badly, and its cause was not found.

It costs time where hosts are busy. `private-search` was held after 18 to 24 s, and not 13 to 16, and `strict-postcode` after 16 to 22 s, and not 11 to 12.
The first five rollouts of `TestEveryFaultOnMixedWork` converged in a mean of 20 s, against 14 in a run beside it. No quiet machine was measured.

| other option | why not |
| --- | --- |
| Call a route below the floor unfinished | A quiet fleet has no such number of samples, and each of its releases would wait. |
| Keep or store more samples | Those that are kept were not all run. |
| One count over all sets and tries | Orders would have to carry each route's count. Each set counts for itself, and a later try begins at none. |
