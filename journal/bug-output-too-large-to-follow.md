# FLOW9: A run's output could be too large to follow

**Found by** a tester (a model) of runs.

**How it showed.** With 3.5 MB of output in a cell of 8 MiB, each of ten connections got no chunk and a break.

**Cause.** `followRun` copied all the output to the cell's outbox, which dropped the first messages to make room.

**Fix.** A reader gets a sixteenth of the cell's room at a time, from 32 KiB to 4 MiB. The next part follows once the stream has drained, by the signal that `OnDrain` uses. The reader becomes a follower once it has caught up.
Ending the stream after each part would have been shorter, but the AI SDK's client does not resume by itself.

Such readers have a list of their own, since a program of 0.6.0 would send a follower the newest chunk and leave a gap.

**Cost.** Each part takes a commit.

**What remains.** A tester (a model) rolled back to a Go program of 0.6.0 while a reader was between two parts. If that program has an `OnDrain`, it takes the signal, and the stream stays open with no more output. Without one, the reader gets it all.
Nothing that 0.6.0 does would end that stream, but for a close in the outbox. A close that only newer nodes hold back might do, and was not tried.

**Test.** `TestOutputThatFillsMuchOfItsCellIsFollowed`.
