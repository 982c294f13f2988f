package relay

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

// served is a relay on a real port, with TLS.
type served struct {
	*Relay
	cluster cluster.Config
	objects bucket.Bucket
	addr    string
}

func connect(t *testing.T, c cluster.Config) (cluster.Config, bucket.Bucket) {
	c.Store = storetest.Start(t).Config
	c, objects, err := c.Connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return c, objects
}

func serve(t *testing.T) (s served) {
	s.cluster, s.objects = connect(t, cluster.Config{Secret: "secret", TLS: true})
	s.Relay = New(t.Context(), Config{Life: "life", Log: slog.New(slog.DiscardHandler), Tuning: DefaultTuning(), StoreOf: func(id string) record.Store {
		return record.Store{Bucket: bucket.Within(s.objects, cluster.DataPrefix(id)), Clock: clock.System()}
	}})
	listener, peers := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), s.cluster.Credentials(cluster.Peers)
	s.addr = listener.Addr().String()
	others := peers.Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write([]byte("{}")) }))
	go func() { _ = rpc.ServeOpen(t.Context(), listener, peers, s.Handler(s.cluster, others)) }() // It ends with the test.
	return s
}

func (s served) as(c rpc.Credentials) lane.Relay {
	return lane.Dial(rpc.NewClient(c.ForCallers()), s.addr)
}

func (s served) of(fleetID string) lane.Relay {
	return s.as(s.cluster.Credentials(cluster.Relays(fleetID)))
}

func save(ride lane.Ride, b lane.Batch) error {
	outcome := make(chan error, 1)
	ride.Save(lane.Parcel{Batch: b}, func(_ uint64, err error) { outcome <- err })
	return <-outcome
}

func TestARideOverTheNetwork(t *testing.T) {
	s, ctx := serve(t), t.Context()
	ride := testkit.Must(s.of("f").Join(ctx))
	large := lane.Batch{Node: "a", Number: 1, Data: bytes.Repeat([]byte("x"), lane.MaxBatchBytes)}
	if err := errors.Join(save(ride, lane.Batch{Node: "a", Data: []byte("first")}), save(ride, large)); err != nil {
		t.Fatal(err)
	}
	large.Data = append(large.Data, 0)
	if err := save(ride, large); !errors.Is(err, lane.ErrFull) {
		t.Errorf("a batch that is too large got %v", err)
	}
	order := lane.CloseOrder{Lane: ride.Lane, Node: "a"}
	if closed, err := s.of("f").Close(ctx, order); err != nil || len(closed.Batches) != 2 {
		t.Errorf("closing gave %d batches: %v", len(closed.Batches), err)
	}
	if err := save(ride, lane.Batch{Node: "a", Number: 2}); !errors.Is(err, lane.ErrClosed) {
		t.Errorf("a closed node got %v", err)
	}
	s.Forget("f")
	<-ride.Over
	if save(ride, lane.Batch{Node: "b"}) == nil {
		t.Error("a lane that has ended saved a batch")
	}
	closed, err := s.of("f").Close(ctx, order)
	if err != nil || len(closed.Batches) != 2 || !slices.ContainsFunc(closed.Batches, func(b lane.Batch) bool { return string(b.Data) == "first" }) {
		t.Errorf("the sealed lane gave %d batches: %v", len(closed.Batches), err)
	}
}

func TestARelayServesAFleetItsOwnLanesAndNothingElse(t *testing.T) {
	s, ctx := serve(t), t.Context()
	ride := testkit.Must(s.of("f").Join(ctx))
	if err := save(ride, lane.Batch{Node: "a", Data: []byte("private")}); err != nil {
		t.Fatal(err)
	}
	for _, id := range []string{ride.Lane, "../../f/relays/" + ride.Lane} {
		if closed, err := s.of("other").Close(ctx, lane.CloseOrder{Lane: id, Node: "a"}); err == nil {
			t.Errorf("another fleet closed the node in %s, and got %v", id, closed)
		}
	}

	own := s.cluster.Credentials(cluster.Relays("f"))
	asNode, renamed := own.Now(), s.cluster.Credentials(cluster.Relays("other")).Now()
	asNode.Token, renamed.Token = s.cluster.Credentials(cluster.Nodes("f")).Token, "relays/f"+renamed.Token[len("relays/other"):]
	copied, _ := connect(t, s.cluster)
	for who, c := range map[string]rpc.Credentials{
		"a node's token, which is all that a preview has": asNode,
		"another fleet's token under this one's name":     renamed,
		"a node of a copy of the cluster":                 copied.Credentials(cluster.Relays("f")),
	} {
		joining, cancel := context.WithCancel(ctx)
		if _, err := s.as(c).Join(joining); err == nil {
			t.Errorf("%s got a ride", who)
		}
		cancel()
	}
	if err := rpc.Command(ctx, rpc.NewClient(own), s.addr, "/host/watch", struct{}{}); err == nil {
		t.Error("a node's credentials for relays reached the supervisor")
	}
	if err := save(ride, lane.Batch{Node: "a", Number: 1}); err != nil {
		t.Errorf("the lane was disturbed: %v", err)
	}
}

func TestARelayDeletesWhatItSavedAfterItsFleetWasDeleted(t *testing.T) {
	s, ctx := serve(t), t.Context()
	ride := testkit.Must(s.of("f").Join(ctx))
	data := s.config.StoreOf("f")
	if err := data.DeleteAll(ctx, ""); err != nil {
		t.Fatal(err)
	}
	_ = save(ride, lane.Batch{Node: "a", Data: []byte("late")}) // The relay may or may not have noticed yet.
	<-ride.Over
	for len(testkit.Must(data.List(ctx, "", ""))) > 0 {
		_ = clock.Sleep(ctx, data.Clock, DefaultTuning().Gap) // The test's timeout ends the wait.
	}
}
