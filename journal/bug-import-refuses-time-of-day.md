# An import refused a time of day

**Found by** an independent tester of recent fixes (a model).

**How it showed.** A file with `9:00:00.123456` in a `TIME` column was refused. 0.4.0 took it.

**Cause.** [The check for foreign times](bug-import-takes-unknown-times.md) took the fraction for a year, and excused only hours of two digits.

**Fix.** A text that begins with any number of hours has no date.

**Test.** `TestAnImportTakesTimesOfDayAndDurations`.
