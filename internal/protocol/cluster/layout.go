package cluster

// Keys in the store. Only what is under a DataPrefix is within reach of nodes.
const (
	// LeaderKey holds a Leader.
	LeaderKey = "meta/leader"
	// TrustedClockKey holds an operator's word on which clock is right, until a controller has acted on it.
	TrustedClockKey = "meta/trusted-clock"
	// FleetsPrefix, followed by a fleet's name, holds its record.
	FleetsPrefix = "meta/fleets/"
	// NamesPrefix, followed by the same, holds a mark while the fleet exists. It tells a lost record from none, and has its last revision.
	NamesPrefix = "meta/names/"
	// CopiesPrefix, followed by the same, holds the record as of that revision, for an operator to put back.
	CopiesPrefix = "meta/copies/"
	// DeletedPrefix, followed by a deleted fleet's ID, holds an empty object for as long as late writes of that fleet are looked for.
	DeletedPrefix = "meta/deleted/"
	// ChargesPrefix holds an empty object for each program that a preview token has uploaded, until that is swept.
	ChargesPrefix = "meta/charges/"
	// IdentityKey says whose the store is.
	IdentityKey = "meta/cluster"
	// HostsPrefix, followed by a host's name, holds the Member that its supervisor wrote when it started.
	HostsPrefix = "meta/hosts/"
	// GatewaysPrefix, ControllersPrefix and StoresPrefix are the same for those roles.
	GatewaysPrefix    = "meta/gateways/"
	ControllersPrefix = "meta/controllers/"
	StoresPrefix      = "meta/stores/"

	dataPrefix = "data/"
)

// WorthPrefixes begin the keys that show a store to have had a fleet. Until then, roles have written only what they would write again.
func WorthPrefixes() []string { return []string{FleetsPrefix, dataPrefix} }

// ProgramKey holds the program with the given SHA-256, compressed with zstd.
func ProgramKey(digest string) string { return "programs/" + digest }

// SparesPrefix begins the key of each copy of a program that outlasts a deletion which may have landed late.
func SparesPrefix(digest string) string { return "spares/" + digest + "/" }

// ReportsPrefix begins the keys of a fleet's reports on comparisons.
func ReportsPrefix(fleetID string) string { return "meta/reports/" + fleetID + "/" }

// DataPrefix begins the key of every lease, log and pack of a fleet.
func DataPrefix(fleetID string) string { return dataPrefix + fleetID + "/" }
