// Package answers keeps a cell's recorded answers within the cell's limit.
//
// Recorded answers live in room that the app's data does not need. A cell keeps an answer whole only while it has room to spare,
// and evicts it when a write needs that room. What it never gives up is the brief record that a request has taken effect, or failed.
//
// [Remember] records an answer, and [RoomOf] says what the cell can hold. When a write finds its cell full, the kernel asks
// [CanMakeRoom] and then calls [MakeRoom]. That removes expired answers, then shortens long ones, and last drops the messages that wait
// for the slowest sockets.
package answers
