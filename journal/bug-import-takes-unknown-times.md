# An import took times in any form that it could not parse

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Files with Sequelize's times, or those of Go's `Time.String`, were imported without a word, and a query missed their rows. A fleet from 0.3.0 took any form.

**Cause.** A text was foreign only if `sluice_time` changed it, so unknown passed for sound. The check ran only in the form `fixed`.

**Fix.** In a column of a time's type, any text with a year and a time of day is foreign unless it is in the cell's own form. `sluice_time` reads one grammar in place of five layouts, and can give either form.

**Limits.** Times that are numbers, or in a column of another type, cannot be told from other values.

**Test.** `TestAnImportTakesOnlyTheCellsOwnFormOfTimes`.

**What that missed.** An independent tester of the operator's tools (a model) imported `20270131T100000Z` and `31/01/27 10:00:00`. The rule wanted a colon and four digits of a year.
Both forms are now refused. `TestAnImportKnowsTimesWithoutColonsOrCenturies` failed before.
