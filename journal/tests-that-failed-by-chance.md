# Tests that failed by chance

## Problem

At c21f01f one CI run passed and the next failed. A third failed in one test, and hung in another. With 1,800 tests, a failure in one run of a thousand for each would fail most runs.

## Finding them

| method | found |
| --- | --- |
| whole CI runs on a machine that was busy besides | most of those below, at 10 to 14 minutes a run |
| each group of packages again and again, on machines of 8 cores with loads of 20 to 75 | four in about 35 runs |
| each test alone, stopped for 300 ms after every 40 ms | no new one but a flood of connections, in 1,020 tests |
| the same after every 8 ms | nine that ran into a time limit or a lost connection, at 38 times slower than usual; none was changed |

Stopping a process was expected to find the most, and found the least. It missed the hang below, whose window is a few milliseconds.

## Causes

| test | cause | whose fault |
| --- | --- | --- |
| a migration that fails a late rehearsal | Findings outlasted their order, so cells that were written at a manual stage got only a handoff's quick look, or none. | the product's |
| undoing the restore of a sender | A parcel exactly as old as a change of the hold was let in. | the product's |
| two tests of a socket's messages | A send stops after 250 ms, and the test polled for good for a message that was never taken. | the test's |
| routes that outlive a leader | Another test's node had been given the port of one that was cut. | the test's |
| any that starts a cluster | Another process took the gateway's port before `sluice up` listened on it. A connection in TIME_WAIT now keeps it. | the rig's |
| the gateway's pings | It needed a pong within 200 ms. | the test's |
| a successor that cannot read the copies | It waited for 600 trials, of which a busy host allows a few a second. | the test's |
| tasks on busy cells | On simulated time the gate counted other tests' goroutines. | the rig's |
| a backup through faults | A cut stream returned its last bytes together with its error, which was then taken for the reader's own, and not retried. This is from reading, and a test of that reader. | the product's |
| every fault on mixed work | A disk that filled while an import was being migrated got the file refused as bad input. | the product's |
| a stopped successor | It shared the test's process group, and got SIGHUP when the shell ended. | the rig's |
| a slow save of the record | Under the race detector a step once waited 5.6 ms for its claim on average, against a bound of 5 and 2.8 in plain runs. Why was not traced. Only plain runs now have the bound. | not known |

The first remedy for the first row was to change the test, to wait for the verdict at the stage. It hung, since no rehearsal runs there. That showed the fault, and the test stayed as it was.

`TestARolloutEndsWhileTrafficWakesColdCells` once had 6 of 3,237 requests refused, at a load of about 75 on 8 cores. Such tests now print each refusal's cause, which [explained the next failure](bug-ci-starved-its-clusters.md).

## Faults that long runs found, and that remain

In none of them was a write seen to be lost, or an answer to be wrong. Four others have been mended: see [killed successors](bug-killed-successors-blamed.md) and
[the two `Rolling` seeds](bug-steps-on-older-reports.md#the-two-seeds).

- **A gateway that was paused for 5.9 s reset one connection** as it woke, with a request unanswered (the audit's `TestPromises`, seed 9201, at a06002d). A deadline that ran out during the pause is the likely cause.
- **The audit can fail for want of a backup** in which to plant an error, if faults let none finish (`TestLargeWrites`, seed 9202).
- **An undo beside three backups could take minutes** in the audit's long form. [Its cells had grown](bug-undo-amid-backups-is-slow.md).
- **`TestRestoresOnMixedWork -long` fails on seed 1343.** At 526524e a rollout did not end in time, [partly for a known cause](misplaced-blame.md). With that mended, the test did not see a `fleet restore --at` end
  in time, after both controllers had crashed and a host's disk had been wiped. That was not traced.
- **A preview's recovery can repeat without end.** In one CI run at 53c47dc, `TestRandomFaults` (seed 1) ended with three idle nodes of a preview left over. The leader was ordering the recovery of one
  lost node's only range every 23 ms, two minutes after the last fault. None of the preview's 281 requests had failed. It has since been [traced and fixed](bug-preview-recovered-without-end.md).

## After the fixes

| test | cause | whose fault |
| --- | --- | --- |
| a host whose warm copies are damaged | The status can say that every range is covered a moment before the copies are there. The test now also waits for the files. | the test's |
| a purge after many relays and nodes | Since an import takes effect once, it leaves a receipt as any write does, and a purge keeps the name for its 45 s. The test had chosen an import because it left none. So its purge took 57 s of the 60 allowed, and once all of them. It and two like it now wait until the receipt has expired, with the same limits. That was only half of it, and CI failed again: see the next row. | the test's |
| the same, again | Any key of the last ten minutes held a purged name for 45 s from the purge, not from its write. The first log fitted both readings, and the test passed once by a second or two. The hold now ends 45 s after the key's write (`TestAKeyHoldsAPurgedNameBackOnlyWhileItsRequestCanBeRetried`). | the product's |
| a stranded cell beside another | It took any purge that was still under way for the stranded cell's. The other cell is imported just before its purge, which now lasts a minute. The test now asks whether the stranded cell's own markers are gone. | the test's |
| a new key on SeaweedFS | That server takes 15 s to restart, and nodes had begun to refuse requests after 10. A node went by its last attempt to append, so it refused for up to half a second after the store was back. The test failed 3 times in 15. A request now waits for the next attempt (`TestNoRequestIsRefusedOnceARestartedStoreIsBack`). | the product's |
| the same, again | It still failed once in 15. The likely cause is an append that the starting server left hanging. The test took 200 answers from any nodes as proof that all had resumed, which held only while requests waited for the store without limit. It now waits for every cell, and then checks all that it did. | the test's |

## Repeating new tests alone

Before 0.4.0, each package's new in-process tests were repeated for 40 s with `-test.cpu 1,2,8`, and then all its quick tests for 20 s, on 32 cores at loads of 60 to 230.
That found the first three below. CI found the last, and had found the third too. The first two had passed in CI.

| test | failed | cause | whose fault | afterwards |
| --- | --- | --- | --- | --- |
| both ends resend soon | 72 of 120 | The wait was set on the listener, so a connection that came before the server began kept Linux's own. It is now set on each connection. | the product's | 0 of 900 |
| a cut-off gateway's readiness | 6 of 120 | The test and the gateway woke at one simulated instant, in either order. | the test's | 0 of 6,000 |
| flaws of a server reach the verdict | 1 of about 150 | The bound on requests in flight counts one descriptor for each, and the test has both ends. Stopped for 3 s, it ran out of them 3 times in 3. | the test's | 0 of 3, stopped likewise |
| clients that stall in a message | 3 of 52 | A crowd that formed while a pass waited for its proof was not served by that pass, and asked for no other. Its message waited for the cell's next event. The first guess, a fault in the gateway's sharing of memory, was wrong: a dump showed the message read, and every poll waiting. | the product's | 0 of 96 |

Whole runs of the sockets' package at the lowest priority then showed **a loss**, which no release has had. In 2 runs of 9, `TestACrowdLosesAndRepeatsNothingThroughMoves` had a slow reader miss messages, or get half of one.
A trim picked the socket that was furthest behind, and read its position again a moment later. If that socket had polled in between, the trim deleted what others still lacked. It now keeps the position by which it picked.
Run alone, the test had passed 39 times in 39. With a sleep of 3 ms between the two reads it failed 15 times in 15, and with the fix 0 in 15.

## Repeating the older tests

1,288 in-process tests were each repeated for 2 s with `-test.cpu 2`, and about 1,000 of them for 4 s under the race detector, at loads of 70 to 360. Slower tests ran once.
That found the first below. CI found the second. Repeating 816 of the quicker tests with `-test.cpu 8` found the third.

| test | failed | cause | whose fault | afterwards |
| --- | --- | --- | --- | --- |
| an export under writes | 1 of about 180 | The test slowed transactions, but an export now reads a snapshot. So the four writes that it demands raced an export at full speed. Each chunk now waits for a write. | the test's | 0 of 100 |
| a quiet fleet's standing sample | once in CI, and once in a few hundred runs | The stand-in for the supervisor was a plain `httputil.ReverseProxy`. Go's server closes a request's body as the answer begins. The transport reads once more after the body's end, and if that comes later, it drops the connection in the middle of the answer. The real supervisor reads the whole answer first. With that read delayed by 8 ms, the test failed 50 times in 50. | the test's | 0 of 15 with the delay, and 0 of 60 without |
| a domain leads to its one fleet | 1 of 54 in one batch | The test removed a fleet's routes and left its record, which a real leader ends first. A request that had just resolved the domain then found the fleet in the store again. With 20 ms between those two steps, the test failed 5 times in 10. | the test's | 0 of 100 with the delay, and 0 of 300 without |

The proxy of `sluicetest` had the same shape, and no longer reads past a body's end. It was not seen to fail. Nor was that of TypeScript's test kit, which now uses full duplex. The upgrade test's balancer is unchanged.
`TestLargeCellGoesOutAndInAgain` also slows only transactions, so its export need no longer outlast a handler's time.

## Repeating the tests of real clusters

Every test of a real cluster but the audit's `TestRestores` was run at 870be305 as CI runs it, with up to four queues on the same nine cores, at loads of 55 to 270. So were the slow in-process tests and the
race detector's, but for the simulation's. None failed. The 28 property tests draw new seeds in each run, so each was repeated, between 45 and 12,000 times, and 41 other tests with unseeded numbers for 15 s each. None failed.

A wait that is near its limit fails next, so a scratch build logged each one that used over a quarter of its time. Most were purges and `fleet migrate`, which wait a fixed minute or so of their two, and took at most 74 s.
`TestDevDeploysEachSave` once needed 99 s of 120 for its first deploy, which compiles 107 packages in a new folder. The whole test takes 31 to 41 s in CI, so it is unchanged.

| test | failed | cause | changed |
| --- | --- | --- | --- |
| mixed work notices no rollout | once, at 20b305c3 | The node refused requests for want of processor time, just after each successor had started. Compilers and other clusters shared its three cores. It had passed in 12 CI runs of 12. It then passed in the next, and 3 times in 3 at 2cfba044 beside at most one other queue. | nothing |
| random faults on lanes | once in CI | The test's process ended with no panic and no clean-up, 4 s after a host's disk had been corrupted. The first guess was that the supervisor had killed a PID from a damaged record. Its log showed those records refused, and only a node killed. At about that second, someone's script outside the tests sent SIGKILL to two PIDs that had ended 20 minutes before. The machine reuses its PIDs about every minute, so that is very probably the cause. | An isolated test that a signal ends now names the signal. |

The 38 in-process tests that were added or changed from 870be305 to 2cfba044 were each repeated for 20 s, and again under the race detector where CI uses it, but for the simulation's. None failed.

## A hog that let go

In one CI run at af77ab4e, a confined node that held 140 MB of deleted files was not ended. The test's hog kept its files in a slice, and later used only that slice's length.
So a collection after its loop closed them all, and the node was within its limit. A copy of the loop had 10 descriptors after a collection, and 710 with `runtime.KeepAlive`, 24 times each.

Forcing that collection did not at first fail the test, in 3 runs at a load of 128. The supervisor's first look, after 500 ms, probably came while the hog was still writing.
With that look put off to 6 s, the test failed as in CI 3 times in 3, and with `KeepAlive` 0 times in 3. Its limits and its workload are unchanged.

## The last repeats before 0.4.0

Each in-process test that was added or changed from 870be305 to 99538b57 was repeated for 25 or 30 s with its package's others, under `nice -n 19` with `-test.cpu` 2, 1 and 8 in turn, at loads of 30 to 180.
The slowest ran only once or twice in that time.

| test | failed | cause | changed |
| --- | --- | --- | --- |
| a sealed process's priority | every time under `nice -n 19`, as root | The sandbox set a niceness of 10, which raised the process above a supervisor that was nicer. | the product |
| a release that needs too much processor | once, beside six busy loops on its three cores | The release was stopped for its latency, and the test wants it stopped for refusals. CI gives it cores of its own. | nothing |
| the mutant "no cell moves while a difference waits" | no seed had found it out after 8 minutes of processor time | It takes out only the gate. The wait also ends the successors, so there is seldom a node to move to. With both taken out, seed 1 fails. | The test of each gate by itself now finds it out. |
| the mutant "a deleted cell stays until its entries are taken" | it survived | Its test has a restore under way, which keeps the cell too. Since a new holder finds waiting entries at once, they were probably sent before the restore's end let the cell go. | A new test has the consumer away for an hour, with no restore. |
| the mutant "waiting for every holder's findings" | at 99538b57, no seed had found it out after 3 minutes | The seeds found it out at 67657e85. Since then a comparison that ends early gets a second try, which probably hides it. | A test of the comparison's planner now finds it out, 20 times in 20. |

All the other mutants were found out at 67657e85 or soon after, as were the nine that were added until 7250b6fc.

## A stream that begins as its gateway stops

`TestEveryAnswerHasTheIDByWhichItsNodeKnowsIt` failed once under the race detector. A stopping gateway waits for its connections, and then for a `WaitGroup` of sockets and streams. A stream whose client had just left joined that group from zero during the wait, which a `WaitGroup` forbids.
The count is now one that allows it.
