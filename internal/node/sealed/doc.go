// Package sealed is the life of a process that only runs trials for a comparison, and the calls that a holder makes to it.
//
// Its supervisor has sealed it: see host.SealOrder. It has no engine and no store. Each [Trial] brings a cell's bytes, and its [Result] says
// what the app answered and wrote. Nothing is kept from one trial to the next but the app's own memory, and that never serves a user.
//
// Trials run one at a time, so that an attempt to reach the network can be laid to one of them. One may bring a [Neighbour]. Several holders share a process, and take turns.
package sealed
