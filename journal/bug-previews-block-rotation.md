# Previews could keep the secret from being changed

**Found by** an independent tester of the product's guards (a model). Three previews hung as they started, and `cluster rotate` waited for one after another until its timeout.

**Cause.** Each step needs a survey in which no node lags, and a preview's node counted like any other. One that answered 404 failed the command at once.

**Fix.** A supervisor never reports a preview. It remembers which keys it has given each, and offers newer ones. A node that does not take them within 5 s is killed, and its successor starts with them.
To leave it running was the other option, but it would go on accepting the old secret.

**Cost.** A sound preview that takes over 5 s to start may be started again at each of the three steps.

**Test.** `TestAPreviewThatTakesNoKeysHoldsUpNoRotation`.
