# GATE13: A stray tap promoted a release, and a pause was lost

**Found by** an independent tester (a model), in Chromium.

**How it showed.** On a screen of 640 by 280, a second tap on Dismiss hit Promote, and so did one 1.15 s after Cancel. At a standby, the page went blank 2 s after the leader's death, so a press of Pause met nothing.

**Cause.** [The earlier mend](bug-dashboard-presses.md) ignored presses for a second, and only after a dialog. And the page left for any controller that served its files, though that had no fleet to show.

**Fix.** No length of time tells a stray tap from a meant one, so Promote now asks first. So does Resume, which had the same mistake. If a dialog's answer would lie within 24 pixels of the tap that opened it, its buttons change sides.

The page stays with a controller that answers, since that will lead or pass calls on. If it must leave a silent one, it carries the fleet's name, release and stage along, and shows Pause until somebody leads.

**Tests.** `TestNoTapsInOnePlaceLetAReleaseSpread`, `TestThePageStaysWithAControllerThatAnswers` and `TestAPageThatHasLeftADeadLeaderStillTakesAPause`, in Chromium. Each failed before the fix. Their controllers are stand-ins behind the real API.

**Cost.** A promotion or a resume takes two presses. If a standby cannot reach a leader that the browser can, the operator has to press "Try" to go there. No button is shown while the browser loads another controller's page.
