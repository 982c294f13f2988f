// Package clinic is a held-out set whose app is in TypeScript. Whoever works on the gate must not read or run it before its one run.
package clinic

import "sluice.dev/sluice/internal/bench/corpus/sets"

// Set is the app and its releases.
var Set = sets.Set{
	TypeScript: "clinic",
	Releases:   releases,
	Services:   services,
	Seed:       seed,
	Play:       play,
	PlayRare:   playRare,
}
