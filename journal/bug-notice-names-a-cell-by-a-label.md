# A notification named a cell by a check's label (SIDE8)

**Found by** a tester (a model) of roles, secrets and seeds.

**How it showed.** A receiver was sent `errors is 5 for {cell="user-1"}`.

**Cause.** Names were looked for only in the form `cell "NAME"`. A purge missed the label too.

**Fix.** Each value of a quoted series counts as a name. Notices and the controller's log lose them all, and a purge takes out its own. An answer may be cut in the middle of a label, and then that label goes in any case.

**Cost.** A notice no longer says which series failed. The events do. A purge does not find a name that is only a part of a label.

**Tests.** `TestTheLabelsOfAChecksSeriesNameNoCellHoweverTheyAreCut`.
