# HELD10: A jump of the clock ended holds and freezes, and lengthened a dashboard's link

**Found by** a tester (a model), with wrong clocks on real processes.

**How it showed.** Five seconds with the clocks four days ahead ended a hold and a freeze of three days. A link that was made while the leader's clock was nine days ahead still worked after 13 hours.

**Cause.** Holds and freezes compared their end with the cluster's clock, jumps included. Links went by the leader's own clock.

**Fix.** Holds and freezes leave jumps out, as a preview's TTL does. Links use the cluster's clock.

**Cost.** Time without a leader counts as a jump, so it puts their end off. The status shows the later end. A hold that 0.6.0 gave has no beginning, and counts jumps until it is given again.

**Tests.** `TestAJumpOfTheClockEndsNoHoldOrFreeze` and `TestADashboardsLinkGoesByTheClustersClock`.
