// Package mail delivers letters from cell to cell, once each and in order.
//
// [Post.Send] writes a letter to the sender's own cell, in the app's transaction, and sets the mail [Timer]. After the commit, the
// [Service] starts a carrier for the cell. That reads the letters that are due, waits for the proof, and sends one parcel at a time
// to each recipient. It takes letters off the queue when their receipt comes. If the node dies, the timer has the next holder go on.
//
// [Service.Receive] gives each letter a transaction, which calls App.OnMail and records that the cell has had the letter. So one that comes again is skipped.
// A deleted cell keeps that record until the [Inquirer] has seen the sender without the letter.
//
// A delivered letter stays in its sender for a while, where a restore may need it: see [Kept]. A cell that is held sends and takes none.
// Package settle sets mail right after a restore.
package mail
