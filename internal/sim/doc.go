// Package sim runs the real engine and controller in a simulated world, under
// seeded faults, and checks Sluice's promises as it goes.
//
// Time, the store, the network and disks are simulated. The faults kill, pause and suspend processes,
// report exits wrongly, cut links one way or both, lose and delay replies, land writes late, drift and
// step clocks, give nodes and controllers wrong dates, and wipe, corrupt and fill disks. Each answer is checked against all earlier ones, and
// against the store at the instant that it leaves. When the faults stop, the fleet must converge and
// come to rest, and the store must hold no garbage.
//
// Each step is judged by what its controller has sent and heard: see freshness.go.
//
// One scenario has two controllers and an operator. The other gives the nodes any order at any time.
// Each also runs with real relays, and the second with commits that are too large for the log.
// None includes SQLite, the gateway or previews.
//
//	go test ./internal/sim -timeout 1h                                      # the quick set
//	go test ./internal/sim -run Seeds -seed 1000 -seeds 5000 -timeout 0     # more
//	go test ./internal/sim -run Seeds/Controlled -args -seed 289 -seeds 1 -trace  # replay one
//	go test ./internal/sim -run Safeguard -mutants -parallel 8 -timeout 0   # remove each safeguard in turn
//
// A seed fixes every fault and delay. A few runs in a hundred still differ, where Go wakes goroutines
// in another order, so replay a failing seed more than once. TestASeedReplaysExactly edits those
// choices out of Go, and demands that nothing else differs.
package sim
