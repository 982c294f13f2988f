// Package relay saves the batches of many nodes in one PUT. A relay writes one lane for each fleet
// that uses it, and acknowledges nothing before the store has it, so it holds no state that matters.
//
// The controller makes one supervisor the relay of each fleet, or of each 256 nodes, and another the
// standby. Previews use none. A node whose relay is late sends the batch to the standby. It uses its own slot
// only if neither says that the batch is waiting for the store. It also does with a batch of over 256 KiB, and past 16 MiB between two trims of its log. It trims
// early to stay below that, up to once in 2 s. A handoff's mark goes to both the relay and the own slot at once.
//
// Up to 64 slots are on their way at once. With few busy nodes they leave less often, so that a lane
// makes no more requests than those nodes would. So they do while one is late. A full slot leaves at once.
//
// A node names a lane in its record before it sends there, and until its trim mark has passed all that
// it sent. The relay keeps each batch in memory, up to 256 MiB for a lane and 512 MiB for all. It deletes a slot only when
// its nodes' records have passed it or its batches are in a later slot, and moves the lane's trim mark
// first. After 45 s it moves a stuck node's batches to a new slot.
//
// Each second in which it has saved a commit, it says in the lane's record how far the slots go, so that a
// loss of the last ones shows. A node that sends two contents for one batch runs twice, and is closed.
//
// A fencer closes a lost node in each lane that the node's record names. The relay confirms, with the
// node's batches, once all that it took is saved, and refuses the node from then on. If it does not
// answer, another relay seals every slot that it could still send, and reads the lane once for all fencers.
package relay
