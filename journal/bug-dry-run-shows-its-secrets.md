# A dry run's new secret showed in events and forwarded logs (SIDE7)

**Found by** a tester (a model) of roles, secrets and seeds.

**How it showed.** A program failed to start under `deploy --dry-run --secrets-file`, and quoted its new connection string. A viewer read that in five events.

**Cause.** Every mask was made from the record's releases, and a dry run's release is in no record.

**Fix.** The leader's mask has the secrets of the last two dry runs too. It repeats no last words of any earlier dry run's node, since a new leader never knew those secrets.
A supervisor masks the secrets that it started a node with. After a restart it has forgotten them, and forwards no more of a dry run's log.

**Cost.** Those few lines are lost. Saving the secrets beside the node would have put them on disk in the clear.

**Tests.** `TestTheMaskIsMadeAnewForEachReleaseAndEachDryRun`, `TestOnlyLastWordsThatQuoteNoRequestAreRepeated` and `TestADryRunsLogIsForwardedOnlyWithItsSecretsMasked`.
