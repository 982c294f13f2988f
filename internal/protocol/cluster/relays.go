package cluster

import (
	"net/http"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/rpc"
)

// Relays is the audience of the relays as one fleet's nodes call them. They listen among
// the Peers, so it has their key, and a token that begins with its own name.
func Relays(fleetID string) Audience { return Audience("relays/" + fleetID) }

func (a Audience) relayedFleet() (id string, ok bool) {
	return strings.CutPrefix(string(a), string(Relays("")))
}

// RelayCaller returns the fleet whose token for relays a request has, if it has one.
func (c Config) RelayCaller(header http.Header) (fleetID string, ok bool) {
	audience, _, _ := strings.Cut(strings.TrimPrefix(header.Get("Authorization"), "Bearer "), ".")
	fleetID, ok = Audience(audience).relayedFleet()
	return fleetID, ok && slices.ContainsFunc(c.Keys(), func(k Key) bool {
		return rpc.Credentials{Token: c.under(k).token(Relays(fleetID))}.Authorizes(header)
	})
}
