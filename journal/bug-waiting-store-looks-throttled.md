# The status blamed throttling while the store waited for a person

An independent tester (a model) stopped one controller, and restarted `sluice store` 5 s later. The store [waited for that controller](who-vouches-for-a-store.md), as designed, and the fleet was down.
But `sluice status` said `the store throttles 69% of calls`, for which the manual's advice is to wait. Only the logs named the controller and the command.

**Fix.** That refusal has a code of its own, `StoreWaiting`, and so has a stopped index's. The leader's witness meets it once a second, and the status lists its message as the first problem.
Counting the code in each node's gauge was the other way, but nodes of 0.5.0 would not.

A controller that starts during the wait serves no command yet. Its log has the message, and `sluice up` prints it after 15 s.

A move whose old store restarted after it was closed also hung without a word, and no controller runs there to vouch. It now names the command, and goes on after it.

**Tests.** `TestAStoreThatRestartsBesideADeadControllerWaitsForAPerson` and `TestAMoveSaysThatItsOldStoreHasRestartedAndGoesOnOnceThatIsAccepted`.
