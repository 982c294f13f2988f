package owner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

var onlyRoot = []keyspace.Range{keyspace.Root}

// succession has a range pass through some nodes by wills. Each node writes, and may trim its log or pack. It returns the cells' texts.
func succession(t *testing.T, random *rand.Rand, nodes int) (*wreckage, map[string]string) {
	ctx, store := t.Context(), record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	succeed(0, lease.Provision(ctx, store, 0))
	w, texts := &wreckage{Engine: startOnTheWire(t, store, "node0", 1<<30), t: t}, map[string]string{}
	succeed(0, w.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: "node0"}, Ranges: onlyRoot}))
	for n := range nodes {
		if n > 0 {
			heir := startOnTheWire(t, store, fmt.Sprint("node", n), 1<<30)
			succeed(0, w.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: w.Node.Name}, Moves: []control.Move{{To: heir.Node, Ranges: onlyRoot}}, MayWill: true}))
			succeed(0, w.Settled(ctx, keyspace.Root))
			w.stop(errors.New("it has retired"))
			w.Engine = heir
		}
		for i := range 6 {
			cell, text := string(rune('a'+i%2)), fmt.Sprint(n, i, ";")
			w.write(cell, text)
			texts[cell] += text
			if what := random.IntN(8); what < 2 {
				succeed(0, w.Flush(ctx))
			} else if what == 2 && n == 0 {
				w.pack()
			}
		}
	}
	return w, texts
}

func TestARepairFindsEveryWriteOfARangeWhoseNodesRecordIsLost(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			ctx, random, nodes := t.Context(), rand.New(rand.NewPCG(seed, 70)), 1+int(seed%3)
			w, texts := succession(t, random, nodes)
			w.stop(errors.New("a crash"))
			lost := fmt.Sprint("node", int(seed/3)%nodes)
			if seed%2 == 0 {
				w.lose(nodelog.StateKey(lost))
			} else {
				w.corrupt(nodelog.StateKey(lost), "phase")
			}
			w.Engine = startOnTheWire(t, w.Store, "taker", 1<<30)
			recoverRange := func() error {
				holder := succeed(lease.Read(ctx, w.Store, keyspace.Root)).Value.Holder.Name
				order := control.RecoverOrder{Order: control.Order{Target: "taker"}, Lost: holder, Exited: true, PortClosed: true}
				order.Moves = []control.Move{{To: w.Node, Ranges: onlyRoot}}
				return w.Recover(ctx, order)
			}
			if err := recoverRange(); !errors.Is(err, record.ErrDamaged) {
				t.Fatalf("the first recovery ended with %v", err)
			}
			succeed(0, nodelog.GiveUpRecord(ctx, w.Store, lost, onlyRoot, []string{"taker"}, time.Now()))
			succeed(0, recoverRange())
			w.want("a:damaged", "b:damaged")
			w.repair("a", "b")
			w.want("a:"+texts["a"], "b:"+texts["b"])
		})
	}
}

// No leader has heard from the heir, and only the lost record names it.
func TestGivingUpAGiversRecordFencesItsHeirOrIsRefused(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	w, _ := succession(t, rand.New(rand.NewPCG(1, 70)), 2)
	w.lose(nodelog.StateKey("node0"))
	if err := nodelog.GiveUpRecord(ctx, w.Store, "node0", nil, []string{"node1"}, time.Now()); !errors.Is(err, record.ErrConflict) {
		t.Errorf("while the heir is known to serve the range, it ends with %v", err)
	}
	succeed(0, nodelog.GiveUpRecord(ctx, w.Store, "node0", onlyRoot, nil, time.Now()))
	heir, now := succeed(record.Read[nodelog.State](ctx, w.Store, nodelog.StateKey("node1"))), succeed(lease.Read(ctx, w.Store, keyspace.Root))
	if heir.Value.Phase != nodelog.Sealed || now.Value.Holder.Name != "node1" {
		t.Errorf("the heir's log is %s, and the lease names %s", heir.Value.Phase, now.Value.Holder.Name)
	}
}
