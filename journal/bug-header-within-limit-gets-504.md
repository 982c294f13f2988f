# L27: A header just within its limit got 504, for a write that was saved

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An answer with 4,095 fields, or 30 bytes under 256 KiB, was saved. It and every repeat got 504.

**Cause.** The app's header was measured before the commit. The link measured it against the same limit after the node had added its own fields.

**Fix.** The link has room for 16 fields and 64 KiB more than the app may use. Lowering the app's limit by the node's fields would have been
shorter, but the limit is documented, and a stream or a handshake adds others.

**Cost.** A gateway of fa2ef7c cannot read an answer of over 4,096 fields in all. Gateways are upgraded before apps, so it meets none.

**Tests.** `TestAHeaderAtItsLimitsHasRoomForTheNodesOwnFields`.
