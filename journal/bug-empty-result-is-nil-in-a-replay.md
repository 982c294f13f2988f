# FLOW9: In Go, an empty result was nil only in a replay

**Found by** a tester (a model) of runs.

**How it showed.** A step returned an empty slice, and the function tested it for nil. Its replay took the other branch, and the run was stuck.

**Cause.** The first answer was the step's own slice, and the journal gives nil for no bytes.

**Fix.** Every empty result is nil. Keeping the two apart would have changed what stored journals replay as.

**Test.** `TestAnEmptyResultIsTheSameInAReplay`.
