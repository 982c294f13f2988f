# Values that varied hid the rest of their column

**Found by** the developer (a model) who mended [the sums of large writes](bug-sums-hide-a-wiped-document.md), as a limit of that mend (GATE32). An independent tester of the gate (a model) showed it in a write of four rows, and in a large column of `on` and `off` beside one time.

**How it showed.** An import writes 17,000 rows, of which 100 hold a random token. A release that blanked the other 16,900 went out with exit code 0.

**A wrong guess.** We took this for the price of the sums. But the control, of 200 rows, let the release through too. Where rows travel, one token made its whole path noise, and so it did in an answer's list.

**Cause.** Noise was a property of a path, and not of the values that vary.

**Fix.** At a path that varies, each run's values are counted by their hashes. The path differs if the new run lacks over eight times as many of the values that the other two share as the old runs do together.
A token or a time is in one run alone, and counts for none, so beside those one lost value is a difference. At most one of three runs can stand out so, which is what the repeats assume of chance.
Rows, answers and sums use this one rule. A digest counts only the 64 least hashes at each path, so all runs choose the same values. A large write in which too many values vary for its lots to show a change is listed under `Not compared`.

| other option | why not |
| --- | --- |
| More lots | That only moves the limit, and each path pays for them. |
| Count the values in each lot | A sound release that reads the clock once, and not for each row, would differ. |
| Distinct values, of which over eight must be lost | This was built first. It missed both of the tester's cases. |

The second version still passed a release that replaced `on` and `off` with a name for each row, since those two hashes lay past the new run's 64. The number of values that a digest has not counted now bounds how many can be there.

**Cost.** A digest grows by up to 64 hashes and counts for each path. A sound large write with a column of random ids has a `Not compared` line, which holds nothing.
A short list of random choices now looks different in some runs, which costs repeats: in up to 117 of 500 draws, for two coins.

**What is left.** In a large write with over 64 distinct values in a column, one that varies can hide a change to a few of the others. `TestGATE32AValueThatVariesHidesNoOtherInALargeWrite` shows that.
The same tester had the lots hold a sound release that gives half of 20,000 rows a token each, where they had shared one (GATE33, `TestGATE33ATokenForEachRowBesideSteadyValuesIsNoDifference`).
Without the lots, a change to a few dozen rows would mostly be missed. A count in each lot would tell the two apart, but adds memory at each path, which very wide JSON already takes too much of. Neither was built.

**Tests.** `TestValuesThatVaryDoNotHideTheSteadyOnesOfTheirColumn` and `TestAValueThatVariesDoesNotHideTheOthersOfAnAnswersList` failed before. `TestATokenHidesNoValueOfASmallWrite` and `TestRandomChoicesStandOutNoMoreOftenThanChanceAllows` came with the fix.

## The fix held sound releases

Another tester (a model) gave ten routes a list of 3 among 12 offers, which each process draws as it starts. The same source was held by 55 of 330 lists, and by 4 of 260 before the fix.

**Cause.** Two old processes share an offer by chance, and the new one lacks it. The bound on chance assumes a fresh draw for each run, but here each repeat confirmed the first.

**Fix.** A run that differs only by this rule carries a hash of the old runs' values. If the sample's next run has the same hash, each old process keeps to values of its own, and the run counts as noise. That takes no further runs.
`TestAListThatEachProcessChoosesAtItsStartIsNoDifference` fails without it. The tester's script then had no hold among 210 lists.

**Cost.** A value that each process fixes hides the rest of its column again, as any seed does (K2.9). A list that has both such choices and a token of each run can still hold a sound release (K2.10).

The same tester found two small writes that still pass, and that did before (GATE32, `TestGATE32AValueThatVariesHidesNoOtherInASmallWrite`). A coin hides up to eight lost values, since one of the old runs then lacks what the other two share.
A token hides values that swap rows, since the rule counts values and not their places. A lower factor, or a count by place, would call more random lists a difference, so neither was built.
