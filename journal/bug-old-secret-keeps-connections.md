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

**Tests.** `TestALinkEndsWithTheSecretThatOpenedIt`, `TestAStreamEndsWithTheSecretThatOpenedIt`, `TestTheStreamOfACallerWithTheNewTokenOutlastsTheOld`.

## LEAK4: Fleets' secrets kept the old key

Nodes of 0.4.0 no longer run. But the old file still opened every fleet's secrets, and the index that has the keys of its stored samples, in any later copy of the store.

**Fix.** A rotation's last step seals them all anew, and the command ends only then. Nodes have their secrets in the clear already, so none notices.
Releases are compared by their sealed secrets, and a preview's with its parent's, which is another record. So the new nonce is derived from the old sealed form and the new key: what was equal stays equal, whichever record is swapped first.

| option | verdict |
| --- | --- |
| A random nonce, and a table from old forms to new | The table would have to outlive a change of leader between a parent and its previews. |
| A nonce from the value | Forms that differed would become equal, and so could change which verdict a release is under. |
| Compare opened values. | Every pure decision about releases would need the vault. |
| Seal anew at the second step. | A controller that is one step behind could lead, and seal some records back. |

An order can copy a parent's secrets just before they are sealed anew. So each order's change is sealed anew too, which also mends a record that was put back, or a cluster that 0.5.0 has rotated.

**No fix for what was copied.** Whoever has the old file and a record from before the rotation computes the secret from those two alone, so nothing that the cluster does afterwards can prevent it. The old file also let them read that record.
The same holds for the keys of the samples that were stored by then. The new file keeps the old vault key, so that an older copy of the store can still be served.

A second reader (a model) looked for sealed values that the rotation misses, and found none. The manual did not say that the old file also opens the samples of an earlier copy, and now does.

**Tests.** `TestRekeyingKeepsWhichSecretsAreEqual`, and on real processes `TestARotationSealsFleetsSecretsAnewAndRestartsNothing`.
