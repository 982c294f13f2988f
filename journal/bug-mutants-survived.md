# Six safeguards had lost their tests

**Found by** a developer (a model), who ran all the mutants. CI tries a sixteenth of them, so it would have refused about one change in three.

**How it showed.** `TestABackupIsACutOfItsMail` passed without the rule that a backup reads again a sender that has forgotten its letters.

**Cause.** In that test such senders are deleted for good. A later fix drops every deleted cell from a backup, and so covers them too. The rule is still needed when the sender's name is used again.

**Fix.** The mutant now runs `TestABackupHasNoOlderCopyOfASenderWhoseNameIsUsedAgain`, which fails without the rule. The product is unchanged, and so is the old test.

**Five more had survived**, all since later fixes or shifts of timing. None showed a fault in the product.

| safeguard | why its test passed without it | now |
| --- | --- | --- |
| verifying local files; checkpoints of saved commits only; slot numbers in tail objects | Each was given a quick scripted test, which no longer meets it. The cause was not traced. | The seeds find each out, by seed 4. |
| the trim mark as the log's least end | The lease showed the loss too. | The test also runs with enough writes for the trim mark to pass the lease. |
| a purge that has ended erases nothing more | A second rule spares the next cell's history. | The test also checks that the purge's recorded time stays. |

## Three more, in a later run of all the mutants

Each passed the test that it named, probably since later rules make up for it there. That was not traced. The old tests stay, and each mutant now fails a new one.

| safeguard | its test now |
| --- | --- |
| waiting for every holder's findings | `TestATryLastsWhileAHolderStillCompares` |
| comparing again only once the fleet is well | `TestNoTryIsSpentWhileAHolderIsLost` |
| a cell that keeps answering is only busy | `TestOnlyACellThatHasStoppedAnsweringHasTooManyAskers` |
