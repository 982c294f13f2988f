# A drain made a sound release wait

An independent tester of the gate's fixes (a model) drained the host of a quiet fleet whose requests all had bodies of 10 KB. The next release waited for `rollout accept`, since no node had a sample.

A node handed on no body of over 8 KiB. That only thinned the comparison, until [a fleet without samples](bug-release-passes-with-nothing-tried.md) began to wait.
Now a larger body goes along if its route and status have no small one. Excusing a fleet whose nodes left in good order was the other option, but its releases would pass untried.

The cost is up to 1 MiB more for each taker in a move, which nothing waits for. A fleet whose every request had over 256 KiB, or is over a week old, still waits after a drain.

`TestARouteThatHasHadOnlyLargeBodiesIsHandedOnToo` shows it.
