# MIX8: Through a standby of 0.4.0, no command worked

**Found by** an independent tester of mixed versions (a model).

**How it showed.** The leader had 0.5.0, and the context file named only a standby of 0.4.0. The leader refused the old command, and the standby the new one.

**Cause.** The new command states only its newest protocol, so that a leader of 0.4.0 refuses it. A standby makes the same check before it passes a call on.

**Fix.** A command that goes through a standby first asks the leader at a path that 0.4.0 lacks. A leader that answers checks versions itself, so the command then states all of its protocols.
A field in the answer about who leads would not do, since the old standby decodes that answer and drops what it does not know.

**Cost.** One more call for each command through a standby.

**Test.** `TestACommandPassesAnOlderStandbyButNoOlderLeader`.
