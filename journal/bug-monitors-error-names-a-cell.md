# A monitor's error named a cell in a notification

**Found by** a tester (a model), with a mock that gave Prometheus's error for a join on duplicate series.

**How it showed.** The notice of the hold had `{cell="user-1"}`.

**Cause.** Only the series that Sluice itself quotes were looked for. A monitor's error or warning is passed on as it is.

**Fix.** A notice has nothing that the monitor's words put in double quotes, and a purge takes its cell's name out of them. Hiding every `{...}` would also have hidden the labels of the check's own query.

**Cost.** The notice of a query's syntax error lacks its quoted parts. The events have them.

**Test.** `TestAMonitorsOwnWordsNameNoCellHoweverTheyAreCut`.
