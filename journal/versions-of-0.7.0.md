# Protocols 7 and 8, and no new format

**The problem.** A cluster of 0.6.0 must upgrade under traffic, and must be able to roll back to its programs. Programs and roles of 0.5.0 are refused.

**The format.** We first raised it to 5, for any object that 0.6.0 must not touch. No fix needed that: new marks went into fields and keys that 0.6.0 keeps or ignores. A build that claims a format with no objects would misread whatever a later version puts there, so it is 4 again.
Backups have a number of their own, which rose to 2.

**Older controllers** are shut out as [before](versions-of-0.6.0.md): by a longer grace in the leader's record, and a new field for the epoch in each fleet's.

**Refusing a protocol was not enough.** A gateway of 0.5.0 still started while no controller answered, and ignored routes (PATH2). So the record of a fleet with routes has format 4. And an upgrade now [asks the old leader](bug-upgrade-cuts-off-older-apps.md) what still runs.

**What went.** The checks for nodes that ignore strict reads or routes, the links' fallbacks for protocol 6, the refusals of runs and moves on such nodes, and the guests' protocol 2.

**What stayed, and is debt.** The leader can still keep wills from a process of protocol 6, and rewrite leases for one (`controller/wills.go`, `nodelog.RewriteLeases`). A dozen fault tests list a false gateway of 0.5.0 to get every commit into a pack, so those need another way first.
Some fields are always set, since a leader of 0.6.0 looks for them.
