# K2.3: Under a guessed clock, a host that was ahead fired timers early

**Found by** [an independent check under wrong clocks](check-of-0.4.0.md) (a model).

**How it showed.** A leader and its host were a day ahead of the store when the cluster started. A timer for a date was due a day early.

**Cause.** A guess may be behind, so timers ignored it. That took "unknown" for "the host is right".

**An attempt that was undone.** Under a guess, a timer was set by the later clock and fired by the earlier, so it was early by neither.
A tester (a model) started a cluster in which only the store's clock was wrong, by ten minutes. A timer of one second had not fired after 30 s, and the fleet was called healthy. Holding up every timer is the worse bug.

The two cases give the same readings, and a timer does not say whether it was meant for a date or a delay.

**Fix.** [The clock is no longer guessed](carried-time.md): such a cluster waits until one clock is set right or named. `TestAStoreThatIsBehindFromTheStartHoldsUpNoTimer` keeps the undone attempt out.
