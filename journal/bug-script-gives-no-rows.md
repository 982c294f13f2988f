# `sql.all` of two statements gave no rows

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** `DELETE …; SELECT …` returned `[]`, with no error.

**Cause.** The frame did not say which call it was, so the node ran any such text as a script.

**Fix.** The frame says whether a script is allowed. `all` and `get` refuse one before any of it runs. `exec` runs it, since Drizzle's `run` needs that, and its cursor throws when it is read.

**Tests:** the case `scripts` of `TestSQLKeepsItsValuesAndItsRules`.
