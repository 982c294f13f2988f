package relay

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/testkit"
)

func TestFleetsShareOneBoundOnARelaysMemory(t *testing.T) {
	s, data := serve(t), make([]byte, 100<<10)
	s.config.HeldBytes, s.config.HostBytes = 1<<20, 2<<20
	fill := func(fleetID string) (held int) {
		ride := testkit.Must(s.For(fleetID).Join(t.Context()))
		for number := uint64(0); ; number++ {
			if err := save(ride, lane.Batch{Node: "a", Number: number, Data: data}); errors.Is(err, lane.ErrFull) {
				return held
			} else if err != nil {
				t.Fatal(err)
			}
			held += len(data)
		}
	}
	held := 0
	for i := range 8 {
		held += fill(fmt.Sprint("f", i))
	}
	if held > 2<<20 || held < 3<<19 {
		t.Fatalf("eight fleets hold %d bytes of the host's 2 MiB", held)
	}
	s.Forget("f0")
	for i := 0; fill(fmt.Sprint("later", i)) == 0; i++ {
		if i == 100 {
			t.Fatal("a lane that has ended still takes room")
		}
		time.Sleep(50 * time.Millisecond)
	}
}
