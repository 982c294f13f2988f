# One request's `AsyncLocalStorage` reached other cells' requests

**Found by** two independent testers (models), one of outside assumptions and one of suspected faults.

**How it showed.** After one `enterWith(user)`, 20 of 20 anonymous requests to other cells ran as that user, on Node.js 20 and 22.

**Cause.** Before Node.js 24, a store is kept on the resource whose callback runs. Every event began in the callback of one pipe, and so did the listeners of `abortSignal`.

**Fix.** Each run has an `AsyncResource` of its own, in which it begins and is aborted. The app's listeners for `unhandledRejection` now print under the promise's event, and not under the one that ran last.

**Cost.** One object for each event. It was not measured.

**Test:** `TestAnEventsAsyncContextIsItsOwn`.
