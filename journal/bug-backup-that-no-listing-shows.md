# A backup to a prefix with an empty segment exited 0, and could not be found

**Found by** an independent tester of the operator's tools (a model), on MinIO and SeaweedFS.

**How it showed.** `backup create` to `s3://bak//bank` succeeded. `list`, `verify` and `restore` of that address found no backup.

**Cause.** Those servers tidy the keys of objects, but not the prefix of a listing. The command read its backup back by key, and every reader needs the listing.

**Fix.** It looks for the new backup as a reader would, and fails if that is not listed.

**Options.** Refusing such a prefix would be quicker, but S3 allows it, and a destination that works there would be shut out. Tidying it would move that destination.

**Cost.** One listing for each backup.

**Test.** `TestABackupThatItsDestinationDoesNotListHasFailed` in `internal/backup`.
