// Package place decides where nodes run, and how ranges are divided among them.
//
// Whoever wants an empty node states a Need, and the plan's one Pool answers with an Offer: a spare node that
// already runs, a node that is coming, or the reason why no host can take one. Needs that are stated earlier are served
// first, so repairs ask before steps do. At the end the Pool has the nodes to start, and knows which spares nobody took.
//
// The rest is plain functions. hosts.go ranks hosts, zones.go spreads a fleet over them, and deal.go levels ranges over nodes.
// Nothing here knows why a node is wanted, or whether cells may move.
package place

import "sluice.dev/sluice/internal/controller/diagnose"

type (
	node = diagnose.Node
	host = diagnose.Host
)
