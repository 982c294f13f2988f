// Package settle sets mail right after a restore has taken cells back.
//
// Each cell records what it has sent and had. A restore changes those records for some cells and not for others, so a letter may be owed
// again, or may have arrived although it was never sent. The leader finds those in rounds, which package controller/restore/mail describes.
// A [Settler] answers each round's orders for the ranges that its node holds.
//
// Only [Settler.Settle] writes. It takes from a sender's queue the letters whose sending was undone, and puts back in front those that
// are owed, which it finds in the sender's history. It is safe to repeat. A preview runs the same rounds, and writes nothing.
package settle
