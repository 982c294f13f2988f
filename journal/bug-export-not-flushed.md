# M4: An export said "saved" before it was

**Found by** an independent reviewer of the source (a model).

**How it showed.** By reading: a power cut just after `cell export` said "saved" could leave no file.

**Cause.** The file was flushed and renamed, but its folder was not flushed.

**Fix.** The command flushes the folder before it says so.

**Test.** None: only a power cut shows it.
