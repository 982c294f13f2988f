# Mail after a restore

## The problem

A restore promised that no mail is delivered twice. It kept that by carrying the recipient's marks into the restored state, and by dropping
from the restored sender every letter that had been delivered since. So it lost money. On a real cluster at fa2ef7c:

| case | result |
| --- | --- |
| The fleet goes back to a moment when a letter was on its way. | The sender is debited, and the letter never arrives. |
| A cell that had mail waiting is restored, and that is undone. | The same. |
| 300 cells have a due timer that sends mail, and the fleet is restored. | 180 letters arrive. By reading, the rest went to cells that were restored afterwards. |

These are the first three tests of `test/e2e/mail_restore_test.go`. The promise was about the wrong thing. What an app needs is that no *state* has a
letter twice, and that each letter which a sender's state has sent reaches its recipient's state.

## Telling what a state has sent and had

All of these were weighed on paper, and only the last was built.

| option | against |
| --- | --- |
| The recipient's mark for each sender and process, as before | The sender has no record at all, and an origin is used again after its sender goes back. "Had 7" then says nothing about 5. |
| A record of every letter | It grows with traffic, in both cells. |
| Replaying both cells' history at restore time | History merges a second's commits, and reading every state of every cell costs more than the restore. |
| One run for each pair, ended only by a restore | The rows never grow. But a preview's copy, or an older node's restore, takes a sender back without ending the run, and its new letters are then skipped in silence. |
| **A run for each pair and process, ended by a restore too, and numbers that count the pair's letters** | Rows must be dropped after `history`. |

A run never forks, so a span of numbers is a set of letters, and lost letters can be counted and named without their payloads.
The records are in new tables, because an older node inserts into `_sluice_senders` by position and prunes it after 45 s. They have no bit in the file's header, because an older node that changes the schema would clear it.
Origins from 2^61 up mark the new letters, and an older node accepts them.

## Where the payload comes from

| option | against |
| --- | --- |
| Keep delivered letters in the sender for `history` | A week of mail counts towards the cell's size. |
| Keep them in the recipient | It would need the sender's name, which must not outlive a purge. |
| An archive of letters in the store | One more thing to write on each delivery, to expire and to purge. |
| End a step of history at each removal | Older nodes merge steps by their stamps. A restore would read one state for each parcel. |
| **Keep them for a minute or 64 KiB, and note in the run which second's state has them** | One more commit for each batch. |

Each such state names the one before it, and the note goes back with the file. So the chain follows the sender's own timeline through any restores, and nothing is searched for.
A kept letter stays in its row, and only the type of its recipient changes, so its payload is not saved again.

These are counts from one node in virtual time, with random payloads, 65 s after the last request. Each was run once. "Logged" is all that was put under `log/`.

| mail | logged, before | after | sender's commits, before | after | sender's file, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| none | 1,396 | 1,401 | 1 | 1 | 4,096 | 4,096 |
| 1 letter of 100 bytes | 3,348 | 4,155 | 2 | 3 | 13,312 | 14,336 |
| 300 of them, ten a second | 205,655 | 272,544 | 601 | 604 | 39,936 | 59,392 |
| 20 letters of 1 MiB | 29.6 MB | 22.2 MB | 10 | 17 | 13,312 | 14,336 |
| 1 letter to each of 2,000 cells | 1.70 MB | 2.58 MB | 13 | 14 | 56,320 | 129,024 |

So small letters cost a quarter to a half more bytes in the log. A recipient's file grew from 5,120 bytes to 6,144. I did not look into why large letters logged less. Speed was not measured.

## The cut

For `--at`, no letter may have arrived that was not sent. Rolling recipients back until that holds can cascade without bound. Making a letter wait until its
recipient's clock has caught up delays all mail by the skew. A hybrid clock does neither: a parcel carries the second of its sender's last commit, and no commit is
stamped earlier than that or than its cell's last. A time over a minute ahead is ignored, so one wrong clock cannot spread. Letters that then break the cut are listed as extra.

A time that falls inside an earlier restore is no such cut, since some cells had gone back and others had not. Its extra letters are listed too.

## Order, and late parcels

Letters that are queued again must not be overtaken, and a parcel from a paused node must not bring a letter whose sending is undone. A predecessor in each
letter would solve the first, and a token from the recipient both, but each changes what nodes say to each other. A parcel already has a window, which opens before
its letters are read. So a node refuses every parcel whose window opened before its hold last changed. It costs unrelated letters that are on their way just then a second.

A parcel exactly as old as the change was at first let in. In virtual time that failed a test 5 times in 360, and it is now refused.

Receipts needed the same care. One from before the restore would take a letter off the queue that its recipient no longer has, so the sender ignores it.

## Wrong guesses

- **"Owed is sent minus had."** A deleted cell forgets its senders, so restoring one of them would have sent it all its old mail. A letter is in question only if the restore changes what one side knows of it.
- **That this was enough.** Undoing the restore of a deleted cell makes it lose every letter, and so get them again. What a cell had before the deletions that led to its state now counts as had.
  I found that by reading. The model then found four more cases within its first 250 timelines: a letter that still waited for the revived cell, a deletion on the branch that is left,
  two cells taken to different times, and letters that stayed missing after their sender was revived. The model's four tests then passed on 20,000 seeds each.
- **That a busy sender keeps one second of letters.** It keeps two: those that come while a batch waits for its second to end begin the next batch.

## What cannot be known

- An older node records nothing of what it sends, and removes a letter on delivery. Its letters that a recipient loses are listed as unknown, and those that become extra are not listed.
  It knows a sender only by a digest that does not say where that cell is, so up to 5,000 such senders are looked for in every range, for ten seconds. The rest are listed by digest.
  Its stamps follow only its own clock, so `--at` can break a letter that crossed within the skew.
- An older node forgets origins. If one took mail from a sender after that sender's target, a letter of an origin that the recipient has no row for is withdrawn and listed as unknown. A repeat seemed worse than a listed loss.
- A purge erases what its cell had. At first a new cell of that name got the purged one's letters in an undo, since it had no record of them. Now a letter that
  some state of the sender has as delivered leaves again only if a state of the recipient had it before a restore or a deletion, and is otherwise listed as missing. Comparing
  the new cell's birth with the sender's target does not work: the purge may come before the restore that is undone. That missed a letter whose receipt the sender never got. Noting it in the sender at the first restore would not
  cover a deleted sender, and the recipient's birth does not tell a purged name from a new one. So a purge leaves its time under the name's digest, and a letter
  that waits in a state from before that time is listed as missing.
- A letter that a recipient loses, and that its sender has no record of, was either undone earlier or deleted with the sender. The sender's steps tell which, unless it was both restored and deleted. Then its replaced states do. If its last state is damaged, the one that its last restore left stands in for it. If that cannot tell either, the letter is listed as unknown.
- If the state that a restore replaces is damaged, nothing says what it had sent, so the letters that become extra are not listed.

The controller holds every changed pair in memory while it settles (924 bytes each, counted for 400,000 pairs with one run each), and a pair's record stays for as long as its cells do.
