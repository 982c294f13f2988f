# J26: One wrong clock ended a preview's keys, or the preview

**Found by** the fault suite with `-wrong-clocks`. [The fix of then](recorded-answers.md) covered only fleets.

**How it showed.** A node whose clock was over an hour ahead of the last holder's took a preview's keys for expired, and a repeat ran again. A leader
whose clock was ahead deleted previews early, with their data.

**Cause.** Each step that cannot be undone went by one wall clock.

**Fix.** Each needs two. A gateway tells its time in a link's handshake. A key is recorded with the later of that and the node's, and ends only when both
say that an hour has passed. The leader reads the `Date` of an answer from the store before it deletes a preview, and waits if that is over a minute short.

Never ending a key by the wall clock is still no option: a preview that sleeps would give tomorrow's tests today's answers.

**Cost.** One read of the store for each expiry. While a leader's clock is wrong in this way, it does nothing else for that preview.

**Left open.** A preview that is made while the leader's clock is behind gets too early an end. Two clocks on one machine are one clock.

**Tests.** `TestOneWrongClockEndsNoKeyOfAPreview`, `TestANodeLearnsItsGatewaysWallClock`, `TestAPreviewExpiresOnlyIfTheStoresClockAgrees`.
