# HELD9: A check that had seen nothing passed a release

**Found by** a tester (a model), with a real Prometheus.

**How it showed.** The manual's own file watched a stage for 10 s with a query over five minutes, and a release at twelve times the limit passed. A query with `{{release}}` and `or vector(0)` passed every release.

**Cause.** Nothing compared a watch with a query. Placeholders were filled in before misspelt ones were looked for, and only one spelling was.

**Fix.** A file is refused if any stop's watch is shorter than a query's range, or if a check has another tool's placeholder. The manual's file watches for five minutes. Sluice cannot know how often Prometheus scrapes, so a query with no range can still be asked before its first scrape. It then has no data and holds the rollout, unless it ends in `or vector(0)`.

**Cost.** Such files must be changed at their next `apply`. One that is already stored runs as before.

**Tests.** `TestAWatchThatEndsBeforeItsQueryHasSeenItIsRefused`, `TestHowFarAQueryLooksBack` and `TestAnotherToolsPlaceholderIsRefused`.
