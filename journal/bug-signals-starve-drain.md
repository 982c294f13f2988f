# `OnDrain` never ran for a socket that kept getting signals

**Found by** an independent reader of the code (a model), as a lead. A test then showed it. It was not tried on a cluster.

**How it showed.** A client that was slower than its cell's signals got the first part of a backlog, and `OnDrain` never came to send the next.

**Cause.** A pass started `OnDrain` only for a socket whose poll was waiting. A poll that finds signals is answered at once.

**Fix.** A socket whose last poll got only signals counts too, if that poll showed that it lacks no saved message. A pass that looked while `OnDrain` was on its way
does not start it again, since it may have missed the messages that this queued.

**Cost.** None. **Test.** `TestOnDrainRunsOnceAmidSignals` in `internal/node/sockets`.
