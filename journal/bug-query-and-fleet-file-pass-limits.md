# H13: A `LIKE` outlasted its time, and a fleet file took gigabytes

**Found by** an independent tester (a model).

**How it showed.** One `LIKE` in `cell query` ran for 30 s. A fleet file of 220 kB of aliases took `apply` past 2 GB.

**Cause.** SQLite cannot be interrupted within one function. Aliases were expanded without a bound.

**Fix.** An operator's statement gets a `LIKE` and `GLOB` that look at its context. Aliases may stand for 1 MiB. The options are in
[interrupting-patterns.md](interrupting-patterns.md).

**Cost and limits.** Such a statement uses no index for a prefix. `instr`, `replace`, and a pattern that only a view or trigger has still cannot be
interrupted.

**Tests.** `TestAnOperatorsPatternEndsWithItsContext` in `internal/node/celldb`, `TestAliasesCannotMakeAFileHuge` in `internal/protocol/fleet`.
