package rekey

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/launch"
)

const (
	nodePatience = 5 * time.Second
	// nodeAnswerBytes is little, since a preview's node is not trusted.
	nodeAnswerBytes = 1 << 10
)

// Node is what its supervisor knows of one. Its keys never depend on what it says of itself.
type Node struct {
	Name, Addr, FleetID string
	// Grant is its access key on Sluice's own store, which spells out its prefix and its quota. Elsewhere it is empty.
	Grant    string
	Confined bool
}

// GrantIn returns the Grant of a node that is given an access key.
func GrantIn(accessKey string) string {
	if _, limited := wire.ParseGrant(accessKey); !limited {
		return ""
	}
	return accessKey
}

// Keys returns the node's, under the cluster's present ones.
func (n Node) Keys(c cluster.Config) launch.Keys {
	keys := launch.Keys{Credentials: c.Credentials(cluster.Nodes(n.FleetID)), Store: c.Store.Access()}
	if !n.Confined {
		keys.Relays = c.Credentials(cluster.Relays(n.FleetID)).ForCallers()
	}
	switch grant, limited := wire.ParseGrant(n.Grant); {
	case limited:
		keys.Store.AccessKey, keys.Store.SecretKey = n.Grant, grant.Secret(keys.Store.SecretKey)
	// Safeguard: no preview gets the store's root key.
	case n.Confined:
		keys.Store.AccessKey, keys.Store.SecretKey = "", "" // It keeps its session.
	}
	return keys
}

// PassOn gives nodes their present keys.
func PassOn(ctx context.Context, c cluster.Config, nodes []Node) []Laggard {
	return gather(ctx, nodePatience, nodes, func(ctx context.Context, n Node) []Laggard {
		client := rpc.NewClient(c.Credentials(cluster.Nodes(n.FleetID))).Limit(nodeAnswerBytes)
		defer client.Close()
		if err := launch.Rekey(ctx, client, n.Addr, func() launch.Keys { return n.Keys(c) }); err != nil {
			return []Laggard{{Name: "node " + n.Name, Why: "it does not answer its supervisor"}}
		}
		return nil
	})
}
