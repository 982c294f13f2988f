# L11: A second run of `OnMessage` saw the bytes that the first had changed

**Found by** an independent reviewer (a model).

**How it showed.** `OnMessage` decoded `Data` in place. Each split of its range ran one message again, on the decoded bytes, and saved a wrong row.

**Cause.** `OnMessage` and `OnSignal` were given the request's own body, which later runs, `OnMessage` after `OnSignal`, and a rehearsal's sample all read.

**Fix.** Each call gets a copy. Mail and progress were copied already. Timers' payloads and tasks' results are read afresh for each run, and a handler's body is a reader.

**Cost.** One copy of each message for each callback.

**Tests.** `TestTheAppMayChangeAMessagesBytes`.
