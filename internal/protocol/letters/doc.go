// Package letters decides what becomes of the mail between two cells when a restore changes the state of either. It does no I/O.
//
// The letters that one state of a sender has sent to a recipient form a path, and are numbered 1, 2, 3 along it. A restore
// takes the sender to another path, which shares a beginning with the first. So a number alone names no letter. A path is made
// of runs, and each run has a random origin. A sender begins a new run in each process and after each restore, so a run never
// forks, and an origin with a number names one letter for good.
//
// A recipient takes a pair's letters in order. If it has had one, then it has had all before it on that path, or those were
// reported as missing. What a restore owes is therefore the end of the sender's path.
//
// It is not simply all that the recipient has no record of, because a deleted cell forgets what it has had. A letter comes
// into question only if the restore changed what either side knows of it. SenderChange and RecipientChange say how,
// and Pair.Decide says what follows.
//
// Earlier versions of Sluice kept no such records, and their letters are called untracked. Such a letter can be delivered
// after a restore only if it waits in the sender's restored state.
package letters
