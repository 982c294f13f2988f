# `--cells-from` took a cell's name for a comment (DATA29)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The manual says to give the names that `fleet query` prints to `--cells-from`. The restore left `#general` harmed, and exited 0.

**Cause.** Any line that began with `#` was a comment, and `fleet query` quotes no name.

**Fix.** A comment's `#` must stand alone, as it does in what `--list` prints. Any other line that begins with `#` is refused, with both ways to mend it.

A name that begins with `#` and a space was still skipped, and one with a space at either end was taken for another. So `fleet query` now quotes each name that would not be read back as itself, and no other.

**Test.** `TestTheNamesThatAQueryPrintsAreReadBackAsTheyAre`, and the case `#general` in internal/cli/cellnames_test.go.
