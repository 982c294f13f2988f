// Package ledger is a held-out set. Its app keeps the books of a small business in each cell.
package ledger

import "sluice.dev/sluice/internal/bench/corpus/sets"

// Set is the app and its releases.
var Set = sets.Set{
	App:      "sluice.dev/sluice/internal/bench/corpus/sets/ledger/books",
	Releases: releases,
	Services: services,
	Seed:     seed,
	Play:     play,
	PlayRare: playRare,
}
