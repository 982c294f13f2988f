# DATA1: Damage to a scratch file was saved as the cell

**Found by** two independent testers (models), one of the storage core and one who tried others' suspicions.

**How it showed.** One bit changed in a node's spool during a shrink, restore, import, export or backup. `balance=1000000` became `balance=0000000` in the cell or its copy. Every command exited 0, `backup verify` too.

**Cause.** Local copies of packs were verified on each read, and spools were not. A backup took its SHA-256 of what it had read back from one.

**Fix.** A spool keeps a CRC-32C of each 4 KiB in memory, and reads and writes its file in whole pages. What a partial write or a cut keeps of a page is verified first, or the damage would get a fresh sum.
A page that was never written must be zeros, so a file that has lost its end fails too. The command then fails and says why. A shrink logs it, and leaves the cell as it is.

**The same mistake.** The black box had no checksum, so a flipped bit could add to a cell's strikes and suspend it. Each of its records now has a word that checks it, and a damaged one blames nobody.

**Options.** One hash of the whole file fails because SQLite rewrites spools in place. Repeating the work at once would use the same disk again, and hide its fault.

**Cost.** 1 MiB of memory for each GiB of a spool. Nodes of 0.4.0 and of this version cannot read each other's black boxes, so a cell's strikes start afresh between them.

**Tests.** `TestASpoolNeverReturnsWhatItsDiskHasDamaged`, `TestNoFlippedBitAddsToACellsStrikes`.
