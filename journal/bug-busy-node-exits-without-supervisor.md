# A busy TypeScript node exited while its supervisor was stopped

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** Under queries of 0.4 s, the node ended after about 20 s, though both of its guests answered.

**Cause.** After five failures to start another guest, it counted one that had been busy for 80 ms as none.

**Fix.** Any guest that has loaded, and is not retired, counts. One that loops is ended in time, and only then does the node give up.

**Tests:** `TestANodeWithABusyGuestOutlivesItsSupervisor`.
