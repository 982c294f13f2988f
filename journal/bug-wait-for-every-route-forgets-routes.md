# A wait for every route forgot the routes that mattered

**Found by** an independent tester (a model), who read the source and then showed it by a test.

**How it showed.** A release differed on a route and was held. The nodes restarted, with no stored sample of it, as under a program of 0.5.0 or `keepSamples: 0s`. The next release waited for `(every route)`.
Then one request of any other route let it go on by itself. So it did if the only node with a route's sample was lost in mid-comparison.

**Cause.** The row `(every route)` took the place of all others, which did no harm while only a person could end the wait. But a comparison that is repeated learns what it owes from the saved rows.

**Fix.** Beside that row stand the routes that have differed and not been tried, and those that only lost holders had. Listing every untried route would fill the table's 300 rows when no host can seal, and `rollout accept` would then refuse.

**What is left.** A refused request of such a route settles it, since a difference may have been in a refusal. That is part of GATE35.

**Test.** `TestAWaitForEveryRouteStillNamesThoseThatOtherRequestsMustNotSettle`.
