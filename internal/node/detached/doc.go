// Package detached serves the requests that App.Detached names: outside a transaction, at most once, and with an answer that streams.
//
// Such a request's attempt runs only App.Admit and App.Detached, and gets a ticket. The app serves it once its gateway claims that ticket,
// as package link explains. It then runs as a task does, and is never a sample.
package detached
