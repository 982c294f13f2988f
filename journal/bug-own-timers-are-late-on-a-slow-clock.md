# K5.12: Sluice's own timers were late on a host whose clock was behind

**Found by** independent testers who shifted the clocks of single processes (models).

**How it showed.** A cell moved to a host whose clock was an hour behind. Its letter's next try came an hour late. By the same cause, so would `ErrTaskLost`.

**Cause.** [All timers go by the host's clock](one-clock.md#timers-stay-on-the-hosts-clock), and these had been set by a clock that was right. A fix was thought to need a second stored wake time.

**Fix.** It needs none, since Sluice's own timers do no harm by firing early: each looks at its work, and sets itself again. A node whose clock is over a minute behind the cluster's
makes them due in every cell that wakes within ten minutes of the cluster's time. It does so in the background, when it gains cells and when its clock goes further back.

**Cost.** Only on such a host: one transaction for each of those cells, again at each gain. Letters and results that keep failing then get an early try. The app's timers still go by the host's clock.

**Test.** `TestALettersNextTryIsNotLateAfterAMoveToAClockThatIsBehind`, which was expected to fail until now. No test has a lost task under such a clock.
