# K4.16: After an interrupted `backup restore`, timers and mail wait for an operator

**Found by** a reading of the manual (a model). It is open.

**How it shows.** The command dies with half of the cells in place. The fleet is `Degraded`, and fires no timer and delivers no letter until the command is run again or cancelled.

**Why the cluster cannot end the wait by itself.** It has three ways, and each fails.

- It cannot finish the load. Only the command can read the backup, which may be a folder on the operator's machine.
- If it let the work go on, a restored cell would mail one that is not loaded yet. That letter makes the recipient, so the next run either refuses that cell or overwrites the letter, which its sender has dropped by then.
- If it undid the load, it would delete the writes that requests have made in the restored cells since.

So any time limit loses letters or writes unasked, and the wait loses none.

**Test.** `TestK4_16AnInterruptedRestoreHoldsMailUntilAnOperatorActs` in `test/e2e`.
