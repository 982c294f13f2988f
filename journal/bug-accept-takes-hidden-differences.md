# `rollout accept` accepted differences that nothing showed

An independent tester of the gate (a model) renamed 13 fields on five pages, and deleted rows on a sixth route. The record kept the first 50 differences, in the order of their routes, so no command showed the deletion. `rollout accept` accepted it, and 49 of 50 cells lost their rows.

The record now keeps 300, and counts the waiting ones that it has no room for. While there are any, `rollout accept` refuses. Releasing again with `--accept` for the routes that were seen brings the others into the table.
A route counts up to 256 paths, not 64. If more differ, a row says so.

Keeping every difference was weighed, but the record is written at each step of a rollout. Accepting page by page would have needed the hidden pages stored too.

`TestNobodyAcceptsADifferenceThatIsCutOff` shows it.
