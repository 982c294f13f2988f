# A rehearsal missed the death of its successor, or blamed a trial that it never sent

**Found by** CI, where `TestARealProcessThatExitsInARehearsalHarmsNobody` failed once and then passed 1,440 times. A developer (a model) found a cause by reading, and showed it with a test.

**How it showed.** The second successor died in the retry of the right suspect. The suspect stayed on the list, and no failure was noted. A real controller would have spent another successor on it.

**Cause.** The holder took a call that ended with "connection refused" for one that was never sent. But the pulse and the trials share a context, and `net/http` ends a call with its context's cause. If the pulse
was refused first, the trial that had killed the process ended with the pulse's error. The reverse held too: a trial that never set out, because the pulse had been reset, was taken for the killer.

**Fix.** A trial counts as sent if its call got a connection, which `httptrace` tells.

**Wrong guesses.** That `gone` ran out of its 3 s on a stalled machine, or that another test's server had taken the port. Neither was shown, and repeats could not have shown the cause: the trial's goroutine must be
delayed from the head of its answer until the pulse's dial. The failure itself was not caught again, so that this was its cause is an inference from its report.

**Elsewhere.** Two other places take a refusal for proof, both of a node's exit. Their contexts end only with their engine or term, so no other call can lend them its error (by reading).

**Tests.** `TestADeathIsBlamedOnATrialThatWasSentWhateverEndedTheCall` and `TestADeathIsNotBlamedOnATrialThatWasNeverSent` in `internal/node/rehearsal`. Both failed before the fix.

**A look-alike in the tests.** `TestACrashInARequestSuspendsNoCell` was stuck once in the same way, on a busy machine. Its successor is a server in the test's own process, whose "death" closed its connections one by one, so it
could still answer `gone` on one that was left. A 100 ms gap after the trial's connection showed that in two runs of two. That stand-in now answers nothing from the moment of its death, as a process would.
