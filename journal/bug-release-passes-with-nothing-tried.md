# A release got its canary with no request tried

An independent tester of the known issues (a model) kept requests from a busy fleet for 14 s, killed its node, and deployed a release that fails every read. The rehearsal got no request, and the comparison's samples had died with the node. Users got about 20 errors.

A fleet without users must be able to deploy, so an empty comparison passed. But the leader knows how many requests each release has served. If the old one has served some, and its present nodes have neither had nor inherited one, the comparison is now unfinished.
Making the rehearsal wait for traffic was the other option. That would hang a quiet fleet's deploys, although its samples are at hand.

So a quiet fleet's first deploy after a crash of all its nodes needs a request, or `rollout accept`.

A new leader did not know of the lost nodes' requests, and took such a fleet for one without users. The record now names the last completed release that has served, at one more write for each release.
So a deploy that follows a restart of the whole cluster needs a request too. `TestANewLeaderDoesNotTakeAFleetThatHasLostItsSamplesForOneWithoutUsers` failed before, and the tester's two scripts pass.

`TestAFleetThatHasLostItsSamplesIsNotTakenForOneWithoutUsers` shows it.

## After an idle change and a restart

An independent tester of the comparison (a model) set a variable in an idle fleet, restarted the cluster, and deployed a release that deletes rows. It passed with no sample (GATE2).
`Progress.Served` named the release before the variable, and counted only if that was the one being compared.

Any release that has served now counts. A fleet that has never had a request still deploys, and so does a repair. An idle fleet whose nodes have handed their samples on has those to try.
`TestAFleetThatWasIdleSinceAnEarlierReleaseIsNotTakenForOneWithoutUsers` has all four cases, and the tester's script passes.

**Cost.** An idle fleet also waits for a request, or for `rollout accept`, once its samples are over a week old and have not been handed on, or after an `--upgrade` from a program that kept none.

## Still open

A sound release waits if no request has come since a restart, and a later request does not free it (GATE14). The advice says to send requests before deploying again. The tester's script is in `test/known/testdata/compared`.
