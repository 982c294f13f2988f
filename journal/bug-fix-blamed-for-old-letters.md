# A fix was blamed for a bad release's letters

An independent tester (a model) found this [in the audit](audit-of-0.4.0.md). Release 2 sent letters that release 1 could not read, and was rightly judged bad.
Release 3 read both forms and sent the old one. In 5 of 9 tries it was judged bad too. Its nodes retried the letters that 2 had left, and a parcel names only the release that delivers it.

| option | why not, or why |
| --- | --- |
| Ignore such mail for a release that follows one judged bad | A fix that still sent the bad form would pass. |
| Store the posting release in each letter | Exact, but it changes every cell's outbox. |
| Have each node remember which letters first failed there | That needs bounded memory, and is lost in a move. |
| **Count only a letter's first try against a later release** | The outbox already counts failures. `delivery.Blame` decides. |

Only the last was built. The tester's three cases then passed, in one run, and `TestMailThatTheOldReleaseCannotReadIsStoppedAtTheCanary` passed five times of five.

It has two costs. Each pair of cells now gives one failure and not several, so a fleet with very few senders gives less evidence. And a letter that the bad release
posted but never tried still counts once against the fix. Neither was measured.
