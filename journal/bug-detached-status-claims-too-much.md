# PATH5: A detached request's status claimed what nobody knew

**Found by** a tester (a model).

**How it showed.** A node died while it saved a detached request's key. The repeat got 409, "took effect", though the app never ran. And a saved write that redirected ended in 422, "no effect", under `curl -L`.

**Cause.** The record was saved before the app ran, and said 409. It did not say that a redirect might follow.

**Fix.** The record says 504, and lets a GET or HEAD with the same key pass. `send` throws `UnknownOutcomeError` at once on a replayed 504, since no further try can learn more.
Replacing the record when the app returns was rejected: that write would race the answer, and fail after a move.

**A sibling**, which another tester (a model) saw. A panic after a saved `Transact` got Sluice's own 500, "no effect". It now gets 504 once the request has asked for any transaction (`TestAFailureAfterATransactionIsNotSaidToHaveHadNoEffect`).

**Cost.** A repeat of a request that did finish is told "unknown" too.

**Tests.** `TestNoStatusContradictsWhatRan`, `TestWhatFollowsADetachedRedirectIsNotToldThatNothingRan`, `TestARequestNeverRunsTwice`.
