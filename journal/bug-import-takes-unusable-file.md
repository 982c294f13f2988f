# B13: An import took files on which requests then failed

**Found by** an independent tester (a model).

**How it showed.** A file had an unknown collation, counted a migration that it lacked, or had another app's tables.

**Cause.** Nothing compared it with what the app's migrations make, or looked for its collations.

**Fix.** Both are checked, unless the import is forced. An import is also tied to its fleet's id.

**Tests.** `TestImportRefusesAFileThatDoesNotFitTheApp` in `internal/node/celldb`, `TestAnImportDoesNotReachAFleetThatWasMadeAgain` in
`internal/controller/admin`.
