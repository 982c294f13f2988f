// Package comparison is a holder's part in comparing a new release with its own.
//
//	keep recent events            samples, which the kernel feeds all the time
//	follow the controller's order Service
//	work with one set             round, which takes turns with other holders
//	compare one sample            trio, on the set's three sealed processes
//
// Package sealed runs the trials, and package compare tells what differs. Outcomes come back to the holder and go no further.
//
// # The standing sample
//
// Five seconds of traffic miss rare routes. So a node keeps a few recent events of each route and status, each with the cell as it
// was before. A purge removes those that have something of its cells. During a round, new events replace those that have been tried.
// A few requests go to a cell's next holder, without its state.
//
// The node offers its samples to the leader, which has a few of each shape stored: see package samples. An order names
// the stored ones that a round is to run besides the node's own. They are fetched one at a time.
//
// A round also makes samples of its own: the migrations of some cells, and the timers that wait in them, fired early.
//
// # Who is let in
//
// App.Admit is compared by itself, on requests that it admitted and on those that it refused. Before a set loses the network, its
// processes admit a few reads, so that they can fetch their keys. If Admit needs the network even so, the handler runs for the caller that the holder admitted.
package comparison
