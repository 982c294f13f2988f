# Moves could hold a repeat until its key had ended

**Found by** an independent tester (a model), in checking [the argument for slow uploads](watching-a-key.md). It was shown with scripted nodes.

**How it would show.** A repeat begins in the last seconds of its ten minutes. Its upload takes 19 s, it waits 25 s in its cell's queue, the cell moves, and it waits 25 s more. The key's spare minute is over, and the write runs again.

**Cause.** A request with a key was to get no second window of 30 s. But one more place opened one: after any move, so that a long handler has its whole time again.

**Fix.** A node says with the move whether the attempt had begun, and had found its key free. Only then is the window renewed. Any record that comes later lasts eleven minutes from then.

| option | verdict |
| --- | --- |
| Never renew it for a key. | A keyed handler of over 30 s would fail in every rollout. |
| Renew it if the attempt outlasted the window. | A guess: an attempt can also wait that long for the store. |
| A longer spare time | Each further move adds 30 s. |

**Cost.** One more lookup for a request with a key. One that has not begun after 30 s gets 503, as it does without a move. At a node of 0.5.0 the window is renewed as before.

**Tests.** `TestMovesDoNotHoldARepeatPastItsKey` and `TestAMoveSaysWhetherAKeyWasFree`.
