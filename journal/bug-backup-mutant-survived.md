# A safeguard of backups had lost its test

**Found by** a developer (a model), who ran all the mutants. CI tries a sixteenth of them, so it would have failed about one change in sixteen.

**How it showed.** `TestABackupIsACutOfItsMail` passed without the rule that a backup reads again a sender that has forgotten its letters.

**Cause.** In that test such senders are deleted for good. A later fix drops every deleted cell from a backup, and so covers them too. The rule is still needed when the sender's name is used again.

**Fix.** The mutant now runs `TestABackupHasNoOlderCopyOfASenderWhoseNameIsUsedAgain`, which fails without the rule. The product is unchanged, and so is the old test.
