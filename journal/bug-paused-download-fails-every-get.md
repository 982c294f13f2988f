# PATH6: One paused download and a deploy made every GET of a fleet fail

**Found by** a tester (a model).

**How it showed.** With 40 MiB of assets and `--memory-mib 256`, a paused video kept the next deploy's assets out, and every GET got 503. Without it, 20 GETs for a cell read 1,601 MiB from the store. With 57 MiB of scripts the gateway took about 900 MiB.

**Cause.** The cache's unit was the archive. All of each was needed to learn that a path is no file, a download held all of its own, and each was read whole before room was made.

**Fix.** Names have a room of their own. Files are kept by their sums, so deploys share them, and an archive is parsed as it comes. A download holds only its file. The largest held file is not counted, so one video cannot keep out a page.
If more fill the room, those that have stalled for 5 s are cut. The sum covers the compressed form too, or a preview could supply other bytes for another's file.
In the same trials, 0 of 156 GETs failed, the 20 GETs read nothing, and the gateway took 277 MiB.

**Cost.** A file that is not in memory still takes a read of its whole archive.

**Test.** `TestNoDeployOrStalledDownloadFailsARequestOrOverfillsTheCache`.
