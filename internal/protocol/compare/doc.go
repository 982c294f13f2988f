// Package compare tells what a new release does differently. It is pure: it gets outcomes, and returns counts.
//
// A sample runs three times on the same copy of a cell: under the old release, the new one, and the old one again. [Runs.Compare] looks at
//
//	how the event ended   its status, and so who is let in
//	the answer            JSON and CSV by structure, and other text by its words
//	what was written      rows in the old schema, timers, mail, socket messages and tasks
//	what would be sent    the bodies of calls that would change something at another service
//	the work              SQLite's steps and statements, attempts to reach the network, and goroutines left behind
//
// What the new release only adds is no difference: a key, a header, a column, a table or another kind of timer.
//
// # Noise
//
// The two old runs show what varies anyway, such as times and random ids. The new run is between them, so a clock
// that reads the same in both reads the same in the new run too. Chance can still make the new run the odd one out. So [Findings] counts,
// for each route and path, how often it was and how often the old runs disagreed. [Count.Certain] decides from those two counts,
// unless one sample has differed in all of its repeats, or has lost the same value in each. Words that have left the program are only named.
//
// # Users' data
//
// An [Outcome] holds users' data, and stays with the node that holds the cell. Findings hold none. The keys of a JSON
// object may be users' data too, so a path names a key only if the app's own program spells it, and otherwise has a star.
package compare
