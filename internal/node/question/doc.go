// Package question lets one cell's code read what another cell has saved.
//
//	[Ask]          the app's call, on either kernel
//	[Source]       where that gets its answer: a [Service], or on a copy a [Transcript]
//	[Service.Put]  takes a question to its cell, here or on another node
//	[Job]          runs App.OnAsk, on a snapshot of that cell
//
// # Why two cells cannot deadlock
//
// A handler that asks holds its cell's turn, a place at the gate and some memory. A question needs none of those: it runs on
// a snapshot, in places that sched.Question keeps for it, and cannot ask in turn. Only a cell that lacks a migration needs
// its turn first, and kernel.ReadMigrated says why no handler can have that turn.
//
// # Why an answer is never stale
//
// An answer leaves its node once the snapshot's proof is in, as that of any read does. A question changes nothing, so after any
// doubt it is simply put again.
//
// # Trials
//
// The runs of a trial on the old and the new release share a [Transcript]. The first run that asks something has it put to
// the real cell, and the other runs get that same answer.
package question
