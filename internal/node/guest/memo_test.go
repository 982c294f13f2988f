package guest

import (
	"context"
	"testing"

	"sluice.dev/sluice/internal/node/app"
)

// memoryHost is a host whose Memory has no values.
type memoryHost struct {
	app.Host
	memory emptyMemory
}

func (h memoryHost) Memory() app.Memory { return h.memory }

type emptyMemory struct {
	app.Memory
	shared bool
}

func (emptyMemory) Token() uint64                                         { return 7 }
func (emptyMemory) Context() context.Context                              { return context.Background() }
func (m emptyMemory) IsShared() bool                                      { return m.shared }
func (emptyMemory) Value(_ string, load func() (any, error)) (any, error) { return load() }

func TestOnlyAWritersMemosMoveTogether(t *testing.T) {
	for _, shared := range []bool{false, true} {
		r := &Runtime{kept: keptMemos{}}
		e := &event{host: memoryHost{memory: emptyMemory{shared: shared}}, guest: &guest{runtime: r}}
		m, _, err := e.memoOf("key")
		if err != nil {
			t.Fatal(err)
		}
		if r.kept.add(m); (len(r.kept) == 0) != shared {
			t.Errorf("shared is %v, and %d families are kept", shared, len(r.kept))
		}
	}
}
