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
