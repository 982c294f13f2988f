# `OnDrain` ran again before its own messages were sent

**Found by** an independent reader of the code (a model).

**How it showed.** In a test with other sockets busy in the cell, an `OnDrain` that sent a part and asked again ran twice, while the client had one part. A backlog was thus queued faster than its client took it.

**Cause.** A pass looked at the cell just before `OnDrain` ran, and was proved only afterwards. It still showed the first request and a client that had everything, so it started `OnDrain` again, which found the second request.

**Fix.** A pass starts none for a socket that had a job on its way when it looked. That job's end brings another pass. The rule was there already for a socket that gets signals.

**Cost.** None. **Test.** `TestOnDrainDoesNotRunAgainBeforeItsOwnMessagesAreSent` in `internal/node/sockets`.
