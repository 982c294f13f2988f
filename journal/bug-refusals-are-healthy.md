# Nodes refused every request, and the fleet was `Healthy`

**Found by** two independent testers, of the storage core and of the clients (models).

**How it showed.** At `limits.storage` every write got 503. So did every request while the store failed reads of packs. The status said `Healthy`, with no errors.

**Cause.** Health counted the app's failures, and refusals for overload. A refusal for any other reason counted as nothing.

**Fix.** A node also counts every request of a user's that it refuses, and health goes by that. The verdict `refusals` keeps the narrower count, since a quota or a failing store says nothing of a release.
The new field is an addition, and a node that lacks it is judged as before.

**Cost.** A hot cell whose excess is over 1% of a fleet's requests now makes it `Degraded`. A fleet whose requests are all refused is `Degraded`, not `Down`.

**Test.** `TestAFleetThatRefusesWritesForItsQuotaIsDegraded` in `test/e2e`. The tester's case with failing reads gave `Degraded` in 20 statuses of 20.

**A fault of this fix**, found by a tester of it (a model): a request whose client hung up while it was queued counted too, so a fleet that answered everything with 200 was `Degraded`. The fix had looked for
`context.Canceled`, but a queue turns that into its own error. It now asks the context (`TestARequestWhoseClientHasLeftDoesNotCountAsRefused`).

**A fault of that mend**, found by an independent tester of the operator's tools (a model): real clients have timeouts. With a store that failed every read of a pack, and clients that gave up after 5 s,
482 of 482 requests failed while the fleet was `Healthy`. A node cannot know why a client left, only how long it had waited. So a request now counts if that was a second or more
(`TestARequestWhoseClientTimesOutCountsAsRefused`). Both testers' cases pass. Clients whose timeout is under a second still hide such an outage, and closed tabs behind a slow handler can count.
