# The old secret still reached cells after a rotation

**Found by** an independent tester of the admitted limits (a model). A gateway was paused and forgotten, the secret was changed, and the gateway woke. It read and wrote cells over its open links.

**Cause.** A token was checked only as a call began. That held for links, for nodes' connections to relays, and for every stream between roles.

**Fix.** A process knows the calls that its guards have let in. When its keys change, it hangs up on each whose token has lapsed, before it reports the step.
A caller whose own token changes shows the new one for each call that it has open, in a separate call that names the first by a random ticket.

| option | verdict |
| --- | --- |
| Only hang up. | Every link of the cluster would break at the last step, under its requests, and so would exports and `logs --follow`. |
| Callers open new links, and drain the old. | A stream cannot be moved, and a relay's ride would need code of its own. |
| A frame in the link with the new token. | It mends links alone. |

**Cost.** Each call between processes takes a lock at its server and a timer at its caller. A client's requests take neither, since they share a link.
A caller of 0.4.0 renews nothing, so its connections break once, at the last step. A node of 0.4.0 hangs up on nobody.

**What is left (LEAK4).** Neither of these was built. Only a restart closes the connections of a node of 0.4.0, and a rotation promises that no fleet restarts. Sealing fleets' secrets anew would protect them only from
somebody who has the old file and first reads the store afterwards, though that file let them read it before. `TestLEAK4TheOldFileStillOpensAFleetsSecrets` shows the latter.

**Tests.** `TestALinkEndsWithTheSecretThatOpenedIt`, `TestAStreamEndsWithTheSecretThatOpenedIt`, `TestTheStreamOfACallerWithTheNewTokenOutlastsTheOld`.
