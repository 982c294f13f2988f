# Are the tests that 0.5.0 changed as strict as before?

**Problem.** A fault test may be replaced only by one as strict, and someone else must check that. An independent reviewer (a model), who wrote none of these changes, read those below.
Each test that was made stricter then passed at least 5 times in 5, on a machine with a load of 150 to 400. None found a bug.

## Still looser

- **The operator of the random fault tests** accepts a release that waits only for lost samples. At 870be305 any wait failed the run. The product now waits there on purpose, so the old check cannot return.
  The excuse needs the loss of a node that met a fault, and an orderly exit is none. But it lasts for the rest of the run, so samples that a healthy node drops after that go unnoticed. A difference or a doubt is never excused.
- **N16, N22, N34, N36, J30 and SERVE26** have no test on real processes in the suite. The deleted scripts of all but J30 were run once more at 8c838a51, and passed. SERVE26's had to promote its second release, and its rollout ended 16 s after the pause.
- **A stream that nobody reads** may now stay for an hour, [by choice](bug-steady-stream-is-cut.md). No earlier test of it was changed. The new one has a fake client, and a lost machine has no test.
- **The merge after a damaged cell is replaced** has 61 minutes where it had 5, unless writes wait. The 5 [were the bug](bug-missing-pack-loses-a-replaced-past.md).

## Made stricter

| test | what it missed | now |
| --- | --- | --- |
| A new key on SeaweedFS | Each cell had two minutes to answer again. | 2 s after the fleet has given 200 answers, and 200 more later, each cell must answer at the first try. The first form allowed no such 2 s. That asked for more than the manual's "about a second later", since 200 answers took 0.06 to 1.2 s. |
| `wantNoRoutineAlarms` | A failed handshake passed unless each rollout had one. | `TestNoHandshakeFailsInTheRolloutsOfASoundCluster` fails at any. It has a network of its own, so no other cluster can call it. |
| Reading ahead | It no longer lost the last slot. | It has both cases. The first passes, so no bug was being avoided. Its mutant is found out. |
| N10 | The script's name was never used again, and it looked after two hours. | Both stories, after one hour and after two. |
| N33 | It passed if no range split. | It waits up to five minutes for a split, and fails without one. The runs had 5 to 11. |
| A burst into a preview's feed | Only 450 kB were sent. | `TestAPreviewTakesABurstThatIsLargerThanItsOutbox` sends 4.5 MB, and fails without the safeguard. |
| `TestARangeWhoseWritesWaitIsMergedWithinFiveMinutes` | Its pack was missing, where the test that it makes up for had a corrupt one. | Both, and both fail if waiting writes do not shorten the wait. |
| `TestAMigrationLeavesNothingInTheConnection` | Its scripts now drop what earlier ones left, which hid an object that outlives a release's migrations. | It counts the objects after each release. |
| A hot node in a paused rollout | It had gained a second before the heat. | That second is gone. |
| A stream whose client stops reading | Its bound was the product's own constant. | The manual's hour and 80 s. |
| A socket beside its own cell's download | It had been replaced by one beside other fleets' downloads. | Both are kept. |

## As strict

| change | why |
| --- | --- |
| The audit's rule `unmade` | It excuses one field, for the one name in eight that an operator's command has named. It once excused that field for every name. |
| The audit's search of the store | It joins frames more exactly, and reads a log's twin too. |
| The audit's clock and `leeway` | A run fails if the wall clock goes back. Only the new `TestLateRetries` has leeway. |
| Early timers in `test/faults/mixed` | A timer is judged by the clock that the app set it by, with no slack. Tasks keep the old check, and have two new planted errors. |
| J5, L3, L5, N11, N12, N15 | J5's rest is K2.1, which has a test. The next four need a program of protocol 3, and tests show that none gets a cell or leads. N15's script never ran real processes. |
| The mutants for bad hosts and for SERVE26 | The first still makes the whole condition false. Both were run, and found out. |
| K2.16, K4.13, K4.14, and the node that cannot be killed | Each old trigger is now in a plain check. The last also demands the node's name. |
| `TestARestoreHasWorkAgainOnceAMigrationIsWithdrawn` | Its old last line fails, but it asked for the bug: no work, though cells could still run the migration. A repeat after that must still find none. |
| `TestARedirectToAnotherDomainOfTheFleetStaysInItsCell` | The row that changed asked for the bug. A new row keeps another port apart. |
| The two tests in place of `TestADamagedCellHoldsNoRelease` | The old one asked for the bug. One keeps its check for a release without migrations. The other fails if the cell is excused. |
| A tester's script for a resumed load, with a firmer set-up | It has the same verdict, and repeats only the set-up. But it also spoils the pack's first 2,000 bytes, and ignores `CONTROL`, so only the first script has a control. It was only read. |

## Skips

Thirteen calls of `t.Skip` are new, beside those of known issues. Nine are for a machine that lacks confinement, namespaces, Node.js or Python, and two for `-short`, which the full run does not use.
Two need a flag: `TestLateRetries` and the testers' scripts, so CI runs neither. All are decided before the test does its work, so none turns a failure into a skip.
The four that ask `sandbox.Check` trust the product's own probe, as earlier ones do.
The new test of handshakes adds one more, for a machine without namespaces.
