# Finishing a move purged the only copy

**Found by** a tester of the operator's tools (a model).

**How it showed.** The new place lost its copy, a client made an empty cell there, and the command then purged the old place and exited 0.

**Cause.** Any cell at the new place passed for the copy.

**Fix.** Open records the move in [the sign](a-moves-sign.md), and the old place refuses Clear without that ID. A repair that loses the copy removes the ID, and a range that is known to be damaged does not show it. A move that 0.6.0 opened and did not clear has no ID, so it must be finished before the upgrade.

**Tests.** `TestFinishingAMoveSparesTheOnlyCopy`.
