# Are the tests that changed for sick and heavy fleets as strict as before?

An independent reviewer (a model), which wrote none of the code, read every change to an existing test, oracle, mutant, transcript and simulated fault from 2ed52729 to 9d890006.
It also read the later edits to tests that were new in that time. Three checks had become looser for no sound reason. They are strict again, and the product passes them.

## Wrongly looser, and restored

| check | what was lost | now |
| --- | --- | --- |
| The oracle's excuse for a slow host's nodes | Its comment allowed only steps that keep cells on their release. Its code believed the controller's label, and allowed any step but a rollout's. | It allows only a drain, and compares what the nodes run. 40 seeds of `Sick` pass. |
| J21, a node's memory under large reads | Its replacement was skipped without `-large-mb`, so no usual run measured the peak. | The old load always runs. In eight runs on a busy machine the peak was 448 to 452 MiB, of 512. |
| The mutant of a new leader's time for judging | Only a unit test of the formula found it out. Transcript 136 passed with `OwnLook` at zero, and also with the old mutant's edit. | Transcript 159 fails under both edits, and is the mutant's test. |

Six copies of transcript 136, with the fault ever nearer to the leader's death, also passed under both edits. `OwnLook` showed only with a fault that begins under the new leader.

## Looser for a sound reason

| change | reason, and what still holds |
| --- | --- |
| Growth may begin while one node restores, and relief while any number do. | The gate's rule changed. The oracle checks that no cell changes its release, so a rollout's step is held as before. It does not check that a relieved node is overloaded. |
| An eviction needs no report from the slow host. | That host's lag must not keep cells on it. The oracle excuses a host that was ever made slow, not only one that is slow now. |
| `--urgent` passes the stages in the check of exposure. | It is what the flag means. The canary's share is still checked. |
| `compare: report` in `test/audit`, three tests of `test/e2e` and the benchmark's test | Their releases must reach the canary or the fleet. No assertion changed, and sealed trials now run under them. So the audit does not try `hold`, the default. |
| A new leader judges for the rest of the minute, and at least 5 s. | The time judged and the doubts are now saved. Transcripts 150 and 151 check that. |
| A gateway stays ready without the store. | A fault that all gateways share must make none unready. The other roles are checked as before. |
| `LastAnswer`, a limit in `fleets_test.go`, is 8.3 s in place of 8.1. | The product's margin for clocks grew. The test's own slack is still a second. |
| A cold row may cost 40 KiB in place of 32. | A read now takes the next slice if it lies within 4 KiB, as the test's row does. It costs 35.1 KiB, and a third slice would fail. |
| Requests to a store that is away may fail in other ways before they are refused. | The test was new, and also gave up at refusals that say "too long". A 504 before the refusal still fails it. |
| A TypeScript test wants one real call at its service, not one for each request. | That count only shows that the service can be reached. Any rehearsed call still fails the test. |

## As strict, or stricter

- **Known issues that became plain checks.** N35, N52, N60 and R6 are stricter. N33 and N37 have their old conditions, so N33's test would pass if no range split.
  N72's has the same two limits, with no call in between. J30's forces the race that the old one left to chance, but ends at the taker's evidence, and runs no real processes.
- **Transcripts.** One expectation changed: after a power cut a host may have one node, not two. In 26 the fleet starts three nodes fewer, and has its verdict at the same time.
- **`RoomyLease`** is the old `LongestLease`, 3 s, so the simulated faults last as long. The longer leases have a new case. The sockets' renamed limits also kept their values.
- **Merges and the shelf.** A merge on a bad disk had only to fail, and must now save the right bytes within 5 s. The simulated disk keeps its faults, and damage now also reaches files that are open.
- **The tests of restores, random faults and the way back** were only divided into functions.
- **Mutants.** Each of the simulation's that follows was run and found out: the read lease, waiting it out, a relay's anchor, local files, a large commit's pack, both of a failover's note,
  and the baseline. So were the new ones for growth, relief, evictions, saved doubts, N72 and J30. That of a warm copy, and the read lease's on real processes, were only read.
