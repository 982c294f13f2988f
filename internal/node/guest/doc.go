// Package guest is the app.Runtime of an app that runs in other processes, its guests. It knows no language: docs/guest-protocol.md
// defines what a guest does, and package wire has the frames.
//
// # One thread, many events
//
// A guest runs the app's code on one thread, and waits on that thread for each statement's rows. So whatever has the thread keeps
// every other event in that guest waiting. The guest therefore says whose code has the thread, and when nobody's has. The runtime
// gives an event only to a guest whose thread is free, and queues the others itself, where they can still go to any guest. An event
// that awaits something, such as another service, stays in its guest while that takes more.
//
// # Lanes
//
// Handlers and tasks have guests of their own, in two lanes. A handler can be undone and run again in another guest, and a task cannot.
// So nothing that a handler does to its process loses a task.
//
// # The watchdog
//
// While any guest is busy, the watchdog looks at them every few milliseconds. The pure functions in rules.go say what follows:
// to start or end a guest, or to break events off with app.ErrAgain, after which the node delivers them anew.
//
// # Locks
//
// Runtime.mu guards the lanes and the state of all guests, and is never held during I/O that can wait. An event's mu is held while
// one of its calls is served, and may be taken before Runtime.mu.
package guest
