# A release got its canary with no request tried

An independent tester of the known issues (a model) kept requests from a busy fleet for 14 s, killed its node, and deployed a release that fails every read. The rehearsal got no request, and the comparison's samples had died with the node. Users got about 20 errors.

A fleet without users must be able to deploy, so an empty comparison passed. But the leader knows how many requests each release has served. If the old one has served some, and its present nodes have neither had nor inherited one, the comparison is now unfinished.
Making the rehearsal wait for traffic was the other option. That would hang a quiet fleet's deploys, although its samples are at hand.

So a quiet fleet's first deploy after a crash of all its nodes needs a request, or `rollout accept`.

A new leader did not know of the lost nodes' requests, and took such a fleet for one without users. The record now names the last completed release that has served, at one more write for each release.
So a deploy that follows a restart of the whole cluster needs a request too. `TestANewLeaderDoesNotTakeAFleetThatHasLostItsSamplesForOneWithoutUsers` failed before, and the tester's two scripts pass.

`TestAFleetThatHasLostItsSamplesIsNotTakenForOneWithoutUsers` shows it.

## Still open after a restart

An independent tester of the comparison (a model) found both. Their scripts are in `test/known/testdata/compared`.

- `Progress.Served` names one release. After an idle fleet gets another, as by `env set`, and restarts, the next passes with no sample (GATE2). Counting any earlier release would also hold sound releases of idle fleets, and was not tried.
- A sound release waits if no request has come since the restart, and a later request does not free it (GATE14). The advice now says to send requests before deploying again.
