# SERVE7: Sixteen sockets got other fleets' uploads refused

**Found by** an independent tester of the gateway (a model).

**How it showed.** Sixteen clients of a fleet with a `limits.message` of 32 MiB each sent 900 kB slowly. Meanwhile another fleet's requests of 20 kB were refused.

**Cause.** A long message reserves its fleet's whole limit while it is read. A claim's fairness is judged by what was held before it, so the sixteenth took the last of the gateway's 512 MiB.

**Fix.** That room now has the rule of the room for answers: a fleet's large claims must leave the last eighth free.

**Options.** To judge fairness after the claim would change every pool in nodes too. To reserve as a message grows would let readers block one another.

**Cost.** Such a fleet reads 14 long messages at once on a default gateway, and the next wait. One fleet's uploads of over 4 MiB can fill 7/8 of the room, and no longer 16/17.

**Test.** `TestLongMessagesLeaveRoomForAnotherFleetsUploads`.
