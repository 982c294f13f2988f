# A repeat can still run in a path's new cell, in two cases

**Found by** a tester (a model), who tried the [look for a key in a path's former cell](bug-routes-move-unaccepted.md). Both are open.

**The former cell has left.** A keyed write is saved, `sluice cell move` takes its cell to another fleet, and a change of routes gives its path another cell, all within ten minutes. The repeat runs in the new cell.
The look finds no record, since the keys went with the cell. Answering 504 for a former cell that has left would fail every keyed write of its paths, new ones too, for twelve minutes after any change of routes,
however long ago the cell left. A right fix needs the sign of a move to say how old it is. That was weighed, and not built.

**A gateway of 0.6.0.** If a hold on other routes ends while such a gateway runs, a repeat that goes through it runs in the new cell. Repeats through a new gateway did not.
The old gateway makes no look, and no leader can have it make one. In the order of the manual, `group unhold` works only once the gateways are upgraded, so this takes a hold that runs out during an upgrade.
