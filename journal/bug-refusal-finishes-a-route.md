# A refused request finished a route's comparison

An independent tester of the gate's fixes (a model) had one route take 2 s. Its trial used up the round, so each other route got one sample. For the changed route that was a 400, and a release that deletes rows passed.

Any trial counted for its route. Now a route's refusals and its other samples are owed a trial each, and a slow route's first trial does not come out of the others' time.
Owing every sort of sample was the other option. That would hold any app with a slow route and varied requests. The cost is up to 5 s more for a first try with a slow route.

`TestARefusalTakesNoTurnFromARoutesOtherSamples` and `TestAComparisonThatDoesNotFinishIsTriedAgainAndThenHolds` show it.
