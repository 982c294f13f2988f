# CORE5: A lower `limits.handler` reached every cell at once

**Found by** a tester (a model), with no fault. Release 2 lowered the limit from 2 minutes to 2 s, and was paused with no cell. Each request of 40 s to release 1 then got 504 after 32 s, though its write was saved.

**Cause.** Gateways took the largest body and message of all releases in use, but the newest release's time for a handler.

**Fix.** They take the largest of that too. A release's own nodes keep its lower limit.

**Test.** `TestGatewaysWaitForTheLongestHandlerOfAnyReleaseThatHasCells`.
