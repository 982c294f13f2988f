// Package admission takes in what comes over a node's links: clients' requests, sockets' events, and parcels.
//
// [Server.Do] checks that an attempt is for this node, reserves its memory, and lets the scheduler refuse it early. It then hands it to
// the package for its kind, on the caller's goroutine. It answers only once the transaction is proved. It turns each error into an outcome,
// which tells the gateway whether the attempt may have taken effect, and it counts those outcomes.
package admission
