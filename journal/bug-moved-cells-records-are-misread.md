# After a move, sound letters were called missing, and a key lost its answer

**Found by** a tester of the operator's tools (a model).

**How it showed.** `fleet letters` listed two sound letters as missing and extra in both fleets. After a move that was called off and made again, a repeated key got 409.

**Cause.** A witness was compared with a fence, and an arrived cell with the namesakes of its earlier fleet. The stubs of a discarded copy's keys were put over the second copy's answers. So were its older records of mail, which could have let a letter be taken twice.

**Fix.** A subject that is away is not compared. An arriving file notes in `_sluice_abroad` which runs of letters are another fleet's, and forgets those of a fleet to which it returns. Times could not tell, since a run is dated again when its file goes back. A travelling file's own records win. We kept the discarded copy's stubs, since they may include a purged namesake's. A cell that arrived under 0.6.0 has no such note.

**Tests.** `TestNoLetterIsCalledMissingOrExtraBecauseACellHasMoved` and `TestAMoveThatWasCalledOffCostsNoKeyItsAnswerAndHasNoLetterTakenAgain`.
