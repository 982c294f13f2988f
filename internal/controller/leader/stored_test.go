package leader

import (
	"encoding/json"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

// oldSeat is the record as Sluice 0.3.0 has it.
type oldSeat struct {
	cluster.Leader
	Vacant bool          `json:"vacant,omitempty"`
	Grace  time.Duration `json:"grace,omitempty"`
}

// seatOfProtocol5 is the record as Sluice 0.4.0 has it.
type seatOfProtocol5 struct {
	oldSeat
	Resigned     bool          `json:"resigned,omitempty"`
	RenewalGrace time.Duration `json:"renewalGrace,omitempty"`
}

func readAs[T any](t *testing.T, written any) (read T) {
	t.Helper()
	if err := json.Unmarshal(testkit.Must(json.Marshal(written)), &read); err != nil {
		t.Fatal(err)
	}
	return read
}

func TestTheSeatPassesFromEarlierVersionsAndNeverBack(t *testing.T) {
	leader := cluster.Leader{Member: cluster.Member{Name: "c1"}, Epoch: 7}
	for _, s := range []seat{{Leader: leader}, {Leader: leader, Vacant: true}, {Leader: leader, Grace: time.Second}} {
		if got := readAs[seat](t, s); got != s {
			t.Errorf("%+v is read as %+v", s, got)
		}
		older := s
		older.older = true
		if got := readAs[seat](t, seatOfProtocol5{oldSeat{Leader: leader, Grace: century}, s.Vacant, s.Grace}); got != older {
			t.Errorf("%+v of protocol 5 is read as %+v", s, got)
		}
		if got := readAs[seat](t, seatOfProtocol5{oldSeat{Leader: leader, Grace: century + 1}, s.Vacant, s.Grace}); got != older {
			t.Errorf("%+v of protocol 6 is read as %+v", s, got)
		}
		if got := readAs[seat](t, seatOfProtocol5{oldSeat{Leader: leader, Grace: century + 2}, s.Vacant, s.Grace}); got != older {
			t.Errorf("%+v of protocol 7 is read as %+v", s, got)
		}
		if got := readAs[oldSeat](t, s); got.Grace <= century+2 {
			t.Errorf("a standby of protocol 7 takes %+v for a record of its own version", s)
		}
		if got := readAs[seat](t, oldSeat{s.Leader, s.Vacant, s.Grace}); got != older {
			t.Errorf("%+v of protocol 4 is read as %+v", s, got)
		}
		if got := readAs[oldSeat](t, s); got.Leader != leader || got.Vacant || takeOverAfter+got.Grace < century {
			t.Errorf("to a standby of protocol 4, %+v is %+v", s, got)
		}
	}
}
