# B15: A copied cluster killed the original's nodes

**Found by** an independent tester (a model).

**How it showed.** A cluster was copied with its hosts' directories. Deleting a fleet in the copy ended the original's processes.

**Cause.** A supervisor took any live process in its records for its own.

**Fix.** It leaves alone the process of a record that is a copy. The options are in [wrong-exits.md](wrong-exits.md).

**Test.** `TestASupervisorInACopiedDirectoryLeavesTheOriginalsNodesAlone` in `internal/supervisor`.
