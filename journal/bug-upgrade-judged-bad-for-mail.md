# An upgrade from fa2ef7c was judged bad in an app that sends mail

**Found by** an independent tester of the storage core (a model), before the fault was released. With `rehearseWrites`, an unchanged app's `OnMail` seemed to answer 404.

**Cause.** A field of `link.Request` had been renamed. Trials travel in gob, which matches fields by name and drops the rest, so a letter that an older node had sampled was run as an HTTP request.

**Fix.** The field has its name back, and the type says why. No other field that travels in gob has been renamed. It costs nothing.

**Test.** `TestARequestThatProtocol3SendsForRehearsalIsStillMail`.
