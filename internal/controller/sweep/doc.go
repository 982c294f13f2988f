// Package sweep takes a job to every range of a fleet, through splits, moves and lost nodes.
//
// A [Job] says what to do with one range, and [Run] does that until each wanted range has had one visit that succeeded. A [Sweep]
// makes the decisions, and does no I/O. It paces the visits for each node and for the fleet, and says how far the job has come.
//
// A visit may be cut short at any point, and its range may be split before the next. So each job makes its visits safe to repeat:
//
//	job              runs in      a repeat is harmless because               a new leader
//	a restore        the leader   each cell remembers its last restore       begins at Progress.Next, which is saved
//	cell list        the leader   names are merged                           is asked for the page again
//	backup create    the command  a range's copy replaces the last           only passes the visits on
//	fleet query      the command  it goes on after the last name it has had  only passes the visits on
//	fleet mail       the command  each cell remembers the letter             only passes the visits on
//	fleet import     the command  each cell remembers its file               only passes the visits on
package sweep
