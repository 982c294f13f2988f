# `PRAGMA main.data_version` counted other cells' requests

**Found by** an independent tester of admitted limits (a model).

**How it showed.** 100 requests to one cell raised the counter that another read by about 150.

**Cause.** FTS5 needs that pragma, and was told from the app only by naming a schema.

**Fix.** FTS5 compiles its statement while the app's runs. So the pragma is refused while a text of the app's that mentions it is being compiled.

**Test.** `TestOnlyFTS5MayReadTheDataVersion`.
