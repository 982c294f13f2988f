# Sluice's own rows give way to the app's

**Problem.** The size check came before the answer was recorded, and only successes that wrote nothing were bounded. With a limit of 8 MiB:

| keyed requests to a cell of one row | the cell, before | a write of 7 MB, before |
| --- | --- | --- |
| 100 answered 409, 500 or 201, with 1 MiB | 105 MB | 507 |
| 1,000 answered 200, 201 or 409, with 15 kB | 15.4 MB | 507 |
| 12,000 answered 500, with 700 bytes | 12.9 MB | 507 |

Now each stays within the limit. After the first two the write succeeds (`TestRecordedAnswersNeitherOverfillNorLockACell`). After the third
the app has the last eighth of the cell until the keys expire (`TestAFloodOfErrorsNeitherLocksACellNorLetsAFailedRequestRunAgain`).

| option | verdict |
| --- | --- |
| Do not count answers against the limit. | The cell grows without bound, and the limit is what lets it fit one object. |
| Refuse keyed requests once answers fill a share. | Anybody who can get a 409 then locks out the careful clients. |
| Keep answers within a fixed share, and drop bodies beyond it. | It breaks replays in cells with plenty of room, still takes that share from the app, and needs a running total, which a rollback would not keep up. |
| Let any long error run again. | A 500 that is promised to stand could turn into a write. |
| **Keep them in spare room, and evict when a write needs it.** | Chosen. Only this one was built. |

Two rules do it. A record is kept whole only below a line, which bounds the cell. Eviction, on the path that already swept expired answers for a full
cell, keeps it from being locked. The line alone would leave a write of over an eighth of the limit with 507.

- A shortened record is an ordinary answer of Sluice's, so an earlier release replays it after a rollback.
- A repeat always gets the first status. At first a shortened success got 409, lest a client take the missing body for the app's. But 409 is also how apps
  refuse, and a client that takes a payment for refused pays again. A gateway's retry of a success without a key gets 504.
- The size check says how much is lacking, and nothing is evicted unless that much can be freed. Otherwise one hopeless upload would cost every client its replay.
- Eviction frees a reserve more than it must, or each later write would run twice.
- Brief records of reads go last. That of a gateway's retry stays, since it stops late attempts.
- A failure's record never goes. At first it did, and none was made in a nearly full cell with 32 records. Then 169 of 200 requests that had got 500 in such
  a cell ran again. Keeping them all would be the next lock, so a failure that cannot be recorded is refused with 503, which promises nothing about a repeat.
  That begins only when there are enough records to take half of the reserve, or a full cell would turn its ordinary errors into refusals.

**A wrong guess** was that a record without a status is only a key, and can be dropped. An operator's `cell exec` leaves one as its receipt. So a record says
itself that it is disposable, in a header line that no gateway passes on.

A second was that only a write needs to evict. On real processes, writes left a cell just under its limit with long answers still in it, and the next
409s were not recorded at all. So a brief record now shortens long ones too. Looking for them in the whole table took the floods' tests from 4 s to 67 s,
so it looks among the last 1,024.

## What cannot hold together

A cell has a bound, its app's writes must not be locked out, and a repeat should get the first answer. Answers can come faster than they expire, so in a full cell one of the three gives way.

| what gives way | against |
| --- | --- |
| The bound | Other limits rest on it. Answers in objects of their own only move it, and cost a second write to the store before the answer. |
| Requests: refuse any whose answer cannot be kept whole | Every keyed write with a long answer then fails for minutes, because of other clients' requests. |
| **The body of a long answer** | Chosen. The status is always the first one, the request takes effect once, and `Sluice-Error` says that the body is gone. |

With the default limit of 1 GiB that begins at 960 MiB. Brief failures never give way, so a flood of them, about a million within eleven minutes at that limit, leaves
the app only the reserve until they expire. Capping them at a small share would turn errors into 503 in a cell that has room, and nothing but a running total could tell them from the records of writes.

A write that only such a flood kept out got 507, which says that it can never fit. It also stood under the write's key after the flood had expired. It is now refused with 503
(`TestAWriteThatOnlyRecordedFailuresKeepOutIsRefusedUntilTheyExpire`). That needs failures of a whole reserve, or a cell that its own data fills would never say so.

## The other rows

| rows | can clients fill the cell with them? | now |
| --- | --- | --- |
| The outbox | One that stalls takes half of the free room, and a write that needed more got 507. | It is evicted after the answers, and the socket closes with 1013. |
| Tasks' results | They were saved unchecked. Twenty of 1 MiB, on which `OnResult` failed, locked a cell of 8 MiB. | Beyond an eighth of the limit they wait in their task's node, where they can be lost with it. |
| Brief records of writes | Yes, at about 200 bytes a write for eleven minutes: by calculation, 8,000 keyed writes a second fill the default limit. | They stay, since they are what makes a key take effect once. |
| Senders of mail | One short row for each cell that the app has send there, kept for good. | Unchanged. Dropping one could deliver a letter twice. |
| Why mail is undelivered | No. It is one bounded line for each recipient that has mail waiting. | Unchanged. |
