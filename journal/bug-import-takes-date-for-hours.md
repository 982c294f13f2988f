# An import took a date for hours

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `2027:01:31 10:00:00` and `20270131-10:00:00.123` were imported without a word, and a query of their day missed them.

**Cause.** To let durations pass, the check excused any text that began with digits or dashes and then a colon.

**Fix.** All of the text must be a time of day or a duration. One of 100,000 hours or more is now refused, since its hours could be a date.

**Tests.** `TestAnImportTakesNoDateForHours` and `TestAnImportTakesTimesOfDayAndDurations`.
