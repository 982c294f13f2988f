package leader

import (
	"encoding/json"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// seat is the leader's record. Other roles read only its cluster.Leader.
type seat struct {
	cluster.Leader
	// Vacant lets a standby take over without waiting.
	Vacant bool
	// Grace is how much more time than on a quick store the leader needs between renewals.
	Grace time.Duration
	// Clock is the cluster's time when the record was written. The next leader goes on from it.
	Clock clock.Reading
	// older says that a controller of an earlier version wrote the record.
	older bool
}

// storedSeat keeps a controller of an earlier version from taking the seat after one of this version, whose fleets it could not work on.
//
// To such a controller the seat is never vacant, and its leader has OldGrace to renew it. Each version writes a longer
// OldGrace than the last, and goes by OldVacant and OldGrace if it finds one that is longer still.
type storedSeat struct {
	cluster.Leader
	Vacant    bool          `json:"resigned,omitempty"`
	Grace     time.Duration `json:"renewalGrace,omitempty"`
	Clock     clock.Reading `json:"clock,omitzero"`
	OldVacant bool          `json:"vacant,omitempty"`
	OldGrace  time.Duration `json:"grace,omitempty"`
}

const (
	century = 100 * 365 * 24 * time.Hour
	// shutOut is the OldGrace that this version writes.
	shutOut = century + 3
)

func (s seat) MarshalJSON() ([]byte, error) {
	return json.Marshal(storedSeat{Leader: s.Leader, Vacant: s.Vacant, Grace: s.Grace, Clock: s.Clock, OldGrace: shutOut})
}

func (s *seat) UnmarshalJSON(data []byte) error {
	var stored storedSeat
	err := json.Unmarshal(data, &stored)
	*s = seat{stored.Leader, stored.Vacant, stored.Grace, stored.Clock, stored.OldGrace < shutOut}
	if stored.OldGrace < century || stored.OldGrace > shutOut {
		s.Vacant, s.Grace = stored.OldVacant, stored.OldGrace
	}
	return err
}
