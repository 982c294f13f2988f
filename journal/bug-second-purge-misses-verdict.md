# A second purge left a name in a verdict

**Found by** an independent tester of the product's guards (a model). A verdict ended `in cells such as "a", "b", "c"`. After `a` was purged, no purge could take out `b` or `c`, though each exited 0.

**Cause.** The first purge writes `(purged)` without quotes, and the pattern that finds the list took only quoted names.

**Fix.** The pattern takes both. Keeping a verdict's cells in a field of their own was considered and not built: stored verdicts and events would still need the pattern.

**Test.** `TestAVerdictsCellsCanBePurgedInAnyOrder`.

## Names that had been changed on their way

**Found by** reading each place that writes a name (a model).

**Cause.** The leader masks and cuts a name before it writes it, and a purge looked only for the plain name's first 90 bytes. So it missed `marker@[secret]`, and a long name with many no-break spaces.

**Fix.** A purge passes the name through the same mask and cut, and looks for those spellings too: `TestANameIsPurgedThoughItWasMaskedOrCutOnItsWayToAVerdict`.

## Names that were masked with other secrets (LEAK6)

**Cause.** The fleet's secrets may change between the verdict and the purge, so that the name is masked otherwise.

**Fix.** A purge no longer uses any mask. It takes each `[secret]` in a name for any text, and erases the name if the rest fits a purged cell. That also works on verdicts that are stored already, which a new field would not.
Such a field is still not built: a verdict is a plain string from the judge through the planner to the record and the events.

**Cost.** Another cell's masked name goes too if it fits, with the line that it logged. A name that is all `[secret]` fits every cell.

**Tests:** `TestANameIsPurgedWhateverSecretsItWasMaskedWith` and `TestAMaskedNameStaysUntilACellThatFitsItIsPurged`.
