# A node whose app had leaked all its files refused its cells for good, and held up its own fix

**Found by** an independent tester of the storage core (a model).

**How it showed.** One node's app used up its file descriptors. After a restart of the gateways, 128 of 429 requests got 503 while the fleet was `Healthy`. The deploy of the fix stopped at 75%, since that node could not
call its successor for the rehearsal.

**Cause.** The node went on reporting and saving over the connections that it had, so nothing gave it up. It could neither take a new connection nor make one.

**Fix.** Every 2 s a node tries to open eight descriptors. After five failures in a row it exits and says why. That is a crash like a lack of memory: its cells fail over, and it counts against its release.
The same case then had no refused request, and the fix took 12 s.

**Options.** The controller could give up a node that gateways cannot reach, but it cannot tell this from a fault of the gateway's own network, and would replace node after node. One descriptor is too few to ask for,
since a closed idle connection frees one for a moment.

**Cost.** An app that really holds all its descriptors for 10 s now loses its node, with its tasks. The systemd unit allows a million, and a preview has 4,096.

**Test.** `TestANodeThatHasNoFileToSpareIsReplaced` in `test/e2e`.
