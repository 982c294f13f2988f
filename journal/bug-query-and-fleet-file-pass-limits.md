# H13: A `LIKE` outlasted its time, and a fleet file took gigabytes

**Found by** an independent tester (a model).

**How it showed.** One `LIKE` in `cell query` ran for 30 s. A fleet file of 220 kB of aliases took `apply` past 2 GB.

**Cause.** SQLite cannot be interrupted within one function. Aliases were expanded without a bound.

**Fix.** An operator's statement gets a `LIKE` and `GLOB` that look at its context. Aliases may stand for 1 MiB. The options are in
[interrupting-patterns.md](interrupting-patterns.md).

A later tester (a model) saw `instr` hold a cell for 30 s. It and `replace` now take linear time, and a statement that is stuck in any other function is abandoned after 6 s.

**Cost and limits.** A statement with a pattern uses no index for a prefix. One that is abandoned keeps a core until its function returns.

**Tests.** `TestAnOperatorsPatternEndsWithItsContext` and `TestAnOperatorsSearchOfMegabytesEnds` in `internal/node/celldb`,
`TestAJobThatIgnoresItsOwnLimitIsSettledThen` in `internal/node/kernel`, `TestAliasesCannotMakeAFileHuge` in `internal/protocol/fleet`.
