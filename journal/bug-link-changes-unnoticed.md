# J37: Nothing noticed a change to the link's messages

**Found by** [a trial upgrade](upgrades.md) between two real revisions: a new field had every request refused, although the protocol's number allowed the upgrade. That case was fixed then.

**Cause.** The link's heads have no tags, so any change breaks an older peer, and the tests of the codec use one build at both ends.

**Fix.** `TestFramesAreThoseOfProtocol3` has a request and a response with their fields set, as fa2ef7c itself encoded them. A field that is added, moved or dropped now fails it.
It does not notice a change of meaning.
