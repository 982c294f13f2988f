# Steady downloads gave other cells' answers 504

**Found by** an independent tester of the clients (a model).

**How it showed.** At default settings, 18 cells each had a client that read 30 MiB at 2 Mbit/s. Another cell's answer of 100 KiB waited 60 s and got 504.

**Cause.** An answer holds its memory until its client has the last byte. Large ones could take all of the gateway's pool, and a fleet that holds 16/17 of it gets no more, however little it asks for.

**Fix.** An answer of over 1/128 of the pool (4 MiB by default) must leave an eighth of it free. Smaller ones, which include most batches of messages, then have over 30 MiB that no large one can take, and they pass through it in seconds.

**A fault of this fix**, found by a tester of it (a model). One fleet's answers of 3.8 MiB filled that eighth too, and an idle fleet's answer of 5 MiB then got 504, where it used to pass. So the rule now binds only a fleet
that holds an eighth already (`TestAGroupThatHoldsLittleMayUseTheHeadroom`). Other fleets' large answers can therefore take the room that is kept for small ones. A later tester (a model) showed that two downloads of a second fleet
are enough to bring the first fault back, which is part of N61. Its idea, which was not tried: count only a fleet's small shares when a small one asks for its turn.

**Cost.** Large answers have 448 MiB, so 14 of 30 MiB are sent at once where 17 were.

**What remains (N61).** A large answer that finds no room still waits, and gets 504 if none comes, though its write is saved. A 503 would say that it had no effect, so it must be refused before the commit. The node would have to
reserve the gateway's memory over the link, which was not built. A refusal at the gateway before the request leaves would hit short answers too, since it does not know their size.

Three more ways were weighed on paper, and none was built.

| option | why not |
| --- | --- |
| Tell the node how much room there is, so that it can refuse before the commit | Requests that leave together are all told of the same room, so a burst still gets 504. |
| Fetch the answer from its node piece by piece | Slow clients would then fill the node's memory for every gateway, and a rollout would have to wait for them or cut them off. |
| Move slow answers to the gateway's disk | A gateway keeps no user's data on disk, and that too has an end. |

**Tests.** `TestLargeSharesLeaveRoomForSmallOnes`, and `TestN61ALargeAnswerWaitsForDownloads` in `test/known`, which is expected to fail.
