# A goroutine of Sluice's own could pass for the app's leak

[The audit](audit-of-0.4.0.md) once saw a comparison report goroutines left behind, between two releases of one program whose handlers start none.
A trial's goroutines are found by a profiler label, which each inherits from its starter.

The first guess was the pools of workers. That was wrong: a trial uses none. Reading each goroutine that a trial can start left one that lasts:
`sql.OpenDB` starts one for each new connection to SQLite. If only the new release's process opened a connection during trials, that was a difference.
If the old one's did, it counted as noise and could hide a real leak.

`celldb` now opens a `sql.DB` without labels. The report was never reproduced, so this cause is inferred.
