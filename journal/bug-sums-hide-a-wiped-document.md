# The sums of a large write hid a wiped document

**Found by** an independent tester of the comparison's fixes (a model).

**How it showed.** A route appends a dated card to a JSON document of 2.5 MB. A release that dropped all other cards passed with no difference. At 0.5 MB it was held.
In writes of 20,000 rows, a release that gave each row its neighbour's JSON passed too, and so did one that wrote `NULL` for each random token.

**Cause.** [The fix of GATE15](bug-large-cell-holds-every-release.md) gave a list, or a column, one sum. One date in it made that sum noise, which covered its length, its types and all its other values. Whole rows were summed without their JSON.

**Fix.** Each property that is compared among rows has a sum of its own, at each path: types, keys, lengths, values, their order, the size of numbers and times, and each pair of fields.
Where noise still hides more than it would among rows, the route is listed under `Not compared`. That is so in a list or under a key whose number of values varies between the old runs, and for a varying value in an object of over 256 keys, which share their sums.

| other option | why not |
| --- | --- |
| Send the rows again. | A dry run then takes [a live node to twice its limit](bug-dry-run-swells-live-node.md). |
| Hold a release for any noisy sum. | Each deploy would wait if a large write has a time in it. |
| Send the first rows beside the sums. | Rows have no order, so the runs would not choose the same ones. |

**Cost.** A digest is larger: a column has up to 16,384 paths at each depth, and a row up to 512 paired fields. A part that is listed as not compared does not hold the release.
A key that the old release writes in some rows, and the new one in more, is a difference in a large write.

**Tests.** `TestSumsShowWhatTheRowsWould` compares each of its cases both ways, and 13 of its 14 failed before. The tester's two scripts pass.

**A second hole.** A tester of the mend (a model) had one of 17,000 rows hold a time, and a release that blanked the others passed: a column's values had one sum. They now also go into 64 lots by their hashes.
A few values that vary spoil a few lots, and the column differs if far more have changed. If more than about a dozen values varied, the column was still noise, which took [another fix](bug-noise-hides-its-column.md).
The same tester had `1.0` for `1` hold a sound release, so a number is now summed by its value. `TestAFewValuesThatVaryDoNotHideTheirColumn` and a case of `TestALargeWriteIsComparedByItsSums` show these.

**Memory.** With a write of 5 MB of very wide JSON, the serving node peaked at 133 MiB, against 416 before the sums. Three sealed processes took 353 to 405 MiB each, against about 100.

The next tester (a model) had the lots hold a sound release, which gave each row a time of its own where all had shared one. Empty lots had counted as steady. `TestAValueThatVariesMayVaryFromRowToRow` shows that.
