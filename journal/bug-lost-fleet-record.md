# L18: A fleet whose record was lost could be made again, empty

**Found by** an independent tester of the storage core (a model). With `meta/fleets/NAME` missing and the controllers restarted, the command advised `apply`, and cells then answered as empty.

**Cause.** The leader knew only the records that were listed, and took a missing or unreadable one for a name without a fleet.

**Fix.** An object under `meta/names/` says that a fleet exists. The leader writes it after the record, also for fleets of earlier builds, and deletes it with the fleet. A name with that mark and no
record is damage, as is a record that does not verify. Commands are refused with the object's key, a gateway does not say that there is no such fleet, and the sweep of programs waits. The leader looks for the record every 10 s.

**Two gaps**, found by another independent tester (a model). A record that was put back from a copy made before the last deploy was trusted, so a release's number was used twice, and cells went back to the older program.
The mark now follows each revision, and a leader and the sweep of programs refuse an earlier one: `TestAnOlderCopyOfAFleetsRecordIsDamage`. A copy is missed if it lacks only the last round trip's change, or the last 5 s of a rollout's progress.

And the advice to give a fleet up by deleting its mark fenced nobody, so a gateway that was cut off acknowledged writes at the old nodes for the new fleet of that name. The mark is now the record of that fleet being deleted.
Copied into the record's place, it starts the ordinary deletion: `TestAFleetThatIsGivenUpIsFencedAndDeleted`. The leader could have begun that by itself once both objects were gone, but an accident would then delete a fleet's data.
At first a leader that still had the record in memory passed over the copy, whose revision was no later, as a tester of the fix (a model) found.

**Cost.** One write in the background for each command, and one every 5 s of a rollout. A mark for every revision broke `TestLargeRollout`'s bound on requests. Also one read for each fleet and one listing for each leader, and a second read when a gateway looks up an unknown name.

**Test.** `TestALostFleetRecordIsDamageUntilItIsPutBack`.

**Options.** The hosts' lists of processes name the fleet too, but not once it sleeps or their disks are replaced. The data's prefix has only the fleet's id.

**Gateways**, by reading the source (a model). One that looked a fleet up in the store still believed an older copy. It went by the old limits, or said that there was no such fleet if the copy was from before the fleet was made.
It now reads the mark too, which costs one more GET for each lookup: `TestAnOlderCopyOfAFleetsRecordIsNotBelieved`.

**No copy (K1.12).** An operator who had kept none could only delete the fleet. The leader now saves one under `meta/copies/` before each mark, so the mark accepts it. That is one more write in the background for each mark.
It names no cell, so a purge need not wait for it. The leader does not put it back by itself, since it can lack the last 5 s of a rollout, and a verdict with them. `TestALostFleetRecordComesBackFromTheLeadersCopy` tests it.
