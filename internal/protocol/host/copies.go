package host

import "sluice.dev/sluice/internal/protocol/keyspace"

// CopyOrder says which of a fleet's ranges a host is to keep warm copies of. It deletes those of any others.
type CopyOrder struct {
	Order
	FleetID string `json:"fleetId"`
	// Look asks only for the answer, and changes nothing.
	Look   bool         `json:"look,omitempty"`
	Ranges []WantedCopy `json:"ranges,omitempty"`
	// BytesPerSecond is how fast the host may read from the store for them. At zero it reads nothing.
	BytesPerSecond int64 `json:"bytesPerSecond,omitempty"`
}

// WantedCopy names a range. Revision is one that its lease has reached, or zero if none is known.
type WantedCopy struct {
	Range    keyspace.Range `json:"r"`
	Revision uint64         `json:"v,omitempty"`
	// WorkingSet goes with a Revision, and is as in control.RangeLoad.
	WorkingSet uint64 `json:"w,omitempty"`
}

// Copies answers a CopyOrder.
type Copies struct {
	// Dir has the files. A node of the fleet may link them, as it would another node's.
	Dir    string `json:"dir"`
	Ranges []Copy `json:"ranges,omitempty"`
}

// Copy is a range that a host keeps a warm copy of, or is about to.
type Copy struct {
	Range keyspace.Range `json:"r"`
	// Revision is that of a lease whose packs, or their working set, are all on the disk, or zero.
	Revision uint64 `json:"v,omitempty"`
	// Bytes is the size of those that are.
	Bytes int64 `json:"b,omitempty"`
}

// CopySpace describes the warm copies of all fleets on a host.
type CopySpace struct {
	// Free is how many more bytes they may take.
	Free int64 `json:"free"`
	// Fleets has the IDs of those that have any.
	Fleets []string `json:"fleets,omitempty"`
}
