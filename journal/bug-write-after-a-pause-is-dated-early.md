# N73: A write just after a pause was dated before it

**Found by** an independent checker (a model), who noticed that the simulation's oracle had come to allow a node's clock a minute's error. With a tighter one, seeds
stamped commits up to 6 s early. [The cluster's clock](one-clock.md) had caused that, hours before: 0.3.0 stamped by the wall clock.

**Cause.** A node carries the time on by its monotonic clock, which can miss a hypervisor's pause. Until the leader next spoke, commits were dated as if there had been
no pause, and `--at` a time within it kept a later write.

**The difficulty** is that a pause and a wrong clock look alike from inside: the wall clock steps forward.

| option | result |
| --- | --- |
| Follow the step. | One wrong clock would date commits in the future, which is N15 again. |
| Wait for the leader. | That puts the controller on the path of requests. |
| Follow the step if the store's clock shows it too. | A machine that has both a node and the store is one clock, and would outvote the leader. |
| Take the time from the gateway's clock in each request. | It says nothing for timers and mail, and changes the link. Not tried. |
| **Ask the store. If it shows the step, go by the leader's next word, or by the store if none comes in 2 s.** | Built. A wrong host's clock costs one GET, and a real pause at most 2 s more. |

**A wrong first version** compared the store's clock with the wall clock, and took a store that told no time to agree. Its own test passed for just that reason, since the simulated
store dated only its writes. Two seeds then set calendars 19 and 109 hours ahead. Now the calendar moves by the step at most, and only as far as the store's word goes.

**What is left.** A handler that began before the pause is dated at its start, which lies within its request. A pause that no clock of the machine shows goes unnoticed until the leader speaks,
as it did in 0.3.0 until the wall clock was set. No machine was really paused.

**Tests.** `TestAWriteJustAfterAPauseIsDatedAfterIt`, `TestAStepOfTheWallClockMovesACalendarOnlyIfItWasAPause`, and the oracle, which no longer excuses a pause.

## What a second checker (a model) found in the fix

- A slow answer of the store made its span wide, and any step inside the span was believed. A step of 20 s and an answer after 25 put the calendar 20 s ahead. Only the span's start counts now.
- `Begin` asked the store before it looked for the cell, so with the store away a request for a cell that had moved waited in vain. It now looks first.
- One of 100 fresh seeds (`Controlled`, 731026) failed with or without the fix. The first leader's clock was 17 s behind, which is too little for a dispute, so the hosts never voted. Two hosts or more
  now also correct a leader that is between 2 s and a minute off. With one host, the cluster keeps the earlier clock.
- Not fixed: with no leader, a store whose clock is far ahead bears out any step of a node's clock. That takes two wrong clocks.

## K2.4: The rest

**Mended:** that last case, if the store's clock was ahead while there was a leader. The leader now tells how far, and a node takes that off the store's word. If the store has come back by over half of it, it is taken to have been set right.
In `TestAStoreThatWasAheadAlreadyBearsOutNoStep`, commits had been dated an hour ahead.

Three cases stayed. In the first two, two worlds give Sluice the same readings and need different dates, so any rule is wrong in one.

| case | looks just like |
| --- | --- |
| With no leader, a node's clock and the store's step ahead alike. | A pause of that length. |
| The first leader, on the only host, is behind the store. | A right leader, and a store that is ahead. |
| With no leader, a pause stops all of a node's clocks. | No pause, until the store is asked. A commit is stamped before it is sent, so every write would need a second round trip. That was not built. |

**Later.** [Carried time](carried-time.md) ended the second case, and the third where a gateway has seen the pause. It proves that the rest has no fix.
