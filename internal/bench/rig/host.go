package rig

import "sluice.dev/sluice/internal/protocol/address"

// Host returns the host name of a fleet or preview, in a cluster that has the default domains.
func Host(name string) string {
	return address.NewDomains("localhost", address.LocalPreviews).Host(name)
}
