# L18: A fleet whose record was lost could be made again, empty

**Found by** an independent tester of the storage core (a model). With `meta/fleets/NAME` missing and the controllers restarted, the command advised `apply`, and cells then answered as empty.

**Cause.** The leader knew only the records that were listed, and took a missing or unreadable one for a name without a fleet.

**Fix.** An empty object under `meta/names/` says that a fleet exists. The leader writes it after the record, also for fleets of earlier builds, and deletes it with the fleet. A name with that mark and no
record is damage, as is a record that does not verify. Commands are refused with the object's key, a gateway does not say that there is no such fleet, and the sweep of programs waits. The leader looks for the record every 10 s.

**Cost.** One write for each fleet, one listing for each leader, and a second read when a gateway looks up an unknown name.

**Test.** `TestALostFleetRecordIsDamageUntilItIsPutBack`.

**Options.** The hosts' lists of processes name the fleet too, but not once it sleeps or their disks are replaced. The data's prefix has only the fleet's id.
