# A move that was called off said that the cell had moved

**Found by** a tester (a model), by reading, and then on real processes in 1 of 347 races of `cell move` with `--cancel`. The command exited 0, and the old place went on serving.

**Cause.** Since a step [settles its sign](a-moves-sign.md), its answer is a look that follows its commit. Another command can come between the two. The move took the answer to its Freeze for its own fence.
With no fence, the move's ID was empty, and so equal to the new place's empty `Arrived`. With the fence of a move to a third fleet, it carried the cell to its own new place under that ID, and both fleets could open a copy.

**Fix.** A move goes on only if the fence in that answer names its new place. Otherwise it has been called off, and it changes nothing more. To answer from the step's own transaction would have said too little, since the sign must be settled first.

**Cost.** None.

**Test.** `TestAMoveGoesOnOnlyWithAFreezeForItsOwnNewPlace`, which shows both cases.
