# `fleet query` counted a moving cell in both fleets

**Found by** a tester of the operator's tools (a model).

**How it showed.** A move was killed before its last step. Both fleets' queries had the cell's rows, and exited 0.

**Cause.** A query read any cell that had data, whatever its fence.

**Fix.** It passes over a cell that has left, or has yet to be opened. Between those two steps neither fleet counts it. `cell query` and `cell export` still read it.

**Tests.** `TestAQueryCountsAMovingCellInOneFleetOnly`.
