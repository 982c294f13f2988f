# R17: A preview's edited migration was forced in, and a bad secret came back

**Found by** an independent tester (a model).

**How it showed.** With the advised `--force`, cells answered 500. A secret that had been judged bad needed no `--force`. Without STS, a preview was
accepted and never worked.

**Cause.** Cells skip a migration that they count. Secrets were compared sealed, with random nonces. Nothing checked for STS.

**Fix.** `--reset` starts the preview anew. An equal secret keeps its sealed form. Without STS, a preview is refused. The options are in
[resetting-previews.md](resetting-previews.md).

**Tests.** `TestAPreviewWhoseMigrationWasEditedIsResetOnlyIfAsked` in `test/e2e`, `TestASecretThatWasJudgedBadIsNotReleasedAgainByARetry` in
`internal/protocol/fleet`, `TestWithoutSTSAPreviewIsRefused` in `test/e2e`.
