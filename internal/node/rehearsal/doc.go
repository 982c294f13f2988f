// Package rehearsal tries a newer release on copies of a node's cells, before any of them moves.
//
// The holder does all but run the trials. The successor only runs what it is sent, so nothing is lost when it dies.
//
//	follow the controller's order   director
//	work with one successor         visit, which scans the cells and tells the release's faults from noise
//	pick real requests              sampler, which the kernel feeds through a tap
//	keep the last seconds' reads    past, with which a sampleClock runs faster than time
//	go beyond the budget evenly     spareTime
//	keep the results                findings, triedSchemas
//	run a trial                     trialRun, on the stage
//
// # A trial
//
// A trial applies the migrations to a copy of a cell. It may then run a request, a socket's message, a letter or a timer, and App.Check.
// It has a kernel.Copy and a features.Set of its own, so nothing that the app does there can be committed, sent or started.
// The stage gives trials their own memory and places, so that no real request waits for one.
//
// A failure counts against the release only if the holder's own release passes on the same copy. If it might be noise, both run again
// in a random order. A trial that something else has stopped is void, and is tried again.
//
// # During a rollout
//
// A new node tries its migrations on an empty database when it starts. While its release is rolling out, the inspector has App.Check
// look at copies of some of its real writes. It also tries the latecomers, which are the states that came to it with no trial.
package rehearsal
