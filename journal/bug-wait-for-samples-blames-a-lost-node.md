# A wait for samples blamed a node that was not lost

An independent tester of the gate's fixes (a model) had a release held for a route, purged the only cell that had called that route, and deployed the fix. It waited, and said that a node "was lost, with its samples".

The leader knows only that no node has a sample, and guessed why. It now says just what it knows.
The fix still waits, for `rollout accept` or for a new request and deploy. To forget the route at a purge would let the bad release pass when a user closes their account.
`TestAWaitForSamplesDoesNotSayThatANodeWasLost` shows the reason.

The operator of the random fault tests accepted any release that gave the old reason, so it would have hidden samples that a healthy fleet dropped. It now also requires that a node which met one of the run's faults has died or been given up.
It reads that in the controllers' logs. Events were the other option, but a leader that crashes loses its last ones, so the test could have failed by chance.
A loss at any earlier time of the run counts, since samples stay lost. The test does not know which node had which sample.
