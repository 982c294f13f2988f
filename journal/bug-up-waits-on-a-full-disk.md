# `sluice up` waited without a word on a full disk (SERVE15)

**Found by** CI, in which 307 tests failed, and then by an independent tester (a model).

**How it showed.** Tests said only "sluice up did not get ready". The stores' own logs had the reason: 40 MiB were free.

**Cause.** The store refuses writes with under 256 MiB free. Roles wait for a store that fails, as they should, and `sluice up` reported only a process that exited.

**Fix.** `sluice up` exits at once if a store's disk has no room. After any start of over 15 s it prints what each process last said, which covers other causes, such as a bucket that cannot be reached.
The test suite refuses to begin on a disk without room.

**Tests.** `TestUpRefusesADiskOnWhichItsStoreCannotWrite` and `TestADiskWithoutRoomIsRefused`.
