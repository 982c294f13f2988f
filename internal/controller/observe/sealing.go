package observe

import (
	"time"

	"sluice.dev/sluice/internal/protocol/samples"
)

// Sealing is what is known of the sealed processes in which a fleet's releases are compared.
type Sealing struct {
	// On says that the fleet's releases are compared.
	On bool
	// Processes has those that are wanted and whose hosts have answered, by name.
	Processes map[string]SealedProcess
	// Samples has the stored ones, unless SamplesUnread says that their index has yet to be read.
	Samples       []samples.Stored
	SamplesUnread bool
}

// SealedProcess is a host's last answer about one.
type SealedProcess struct {
	Addr string
	// Exit says how it has ended, and Refusal why the order for it has failed.
	Exit, Refusal string
	// Dismissed says that the exit was no fault of its own.
	Dismissed bool
	// HostFull says that the refusal was only for want of a free place.
	HostFull bool
	Asked    time.Duration
}
