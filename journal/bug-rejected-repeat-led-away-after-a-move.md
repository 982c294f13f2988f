# DATA25: After a move, the repeat of a saved write ended on the sign-in page

**Found by** a tester (a model). An earlier fix had mended only `send`.

**How it showed.** After a deploy, 10 of 10 repeats with an expired token were redirected by `Admit`, and ended with 200 on the sign-in page.

**Cause.** A node withholds such a redirect only for the keys that it has admitted itself.

**Fix.** If `Admit` redirects a keyed write, and the node cannot speak for the last ten minutes, it looks the key up in the cell. That was [rejected before](bug-send-reports-saved-write-as-failed.md), because strangers could make a node read any cell.
So a node makes at most 50 such looks a second. Beyond that, or if the cell cannot be read in 2 s, it withholds the `Location`, which is safe. A key that is not random counts only with the first try's headers, so a guess learns nothing.
Withholding every such redirect would need no look, but would break signing in for ten minutes after each deploy. Handing the keys over with a range would not outlast a crash.

**Cost.** Under a flood in those ten minutes, a first try can get a redirect without its `Location`.

**Test.** `TestARejectedRepeatIsNotLedAwayAfterAMove`.
