# PATH2: A gateway of 0.5.0 put all of a routed fleet's users in one cell

**Found by** a tester (a model).

**How it showed.** While no controller led, such a gateway sent `/rooms/USER/notes` to the cell `rooms`, where each user saw the others' notes.

**Cause.** Only the leader's table told it to refuse the fleet. Without a leader it read the record itself, and ignored the routes.

**A wrong guess.** 0.7.0 refuses that gateway's protocol, which seemed to end the bug. But the gateway starts while no controller answers, and a program of 0.6.0 still speaks to it.
With the protocol alone, all 15 writes that it took before a controller came back went to the cell `rooms`.

**Fix.** A record that has routes or assets is stored in format 4, which 0.5.0 does not read and 0.6.0 does. The same trial then gave 503 to all 16 writes. The leader's special table is gone.

**Cost.** None to a supported version.

**Test.** `TestARecordWithRoutesHasAFormatThatAGatewayWithoutThemRefuses`.
