package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

func TestAStoreBelongsToTheFirstClusterThatClaimsIt(t *testing.T) {
	s := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	first, second := New(bucket.Config{}, "localhost", false), New(bucket.Config{}, "localhost", false)
	if unclaimed, err := second.CheckOwner(t.Context(), s); !unclaimed || err != nil {
		t.Fatalf("an empty store: %v, %v", unclaimed, err)
	}
	for range 2 {
		if err := first.Claim(t.Context(), s); err != nil {
			t.Fatal(err)
		}
		if err := second.Claim(t.Context(), s); !errors.Is(err, ErrOtherCluster) {
			t.Fatalf("the second cluster got %v", err)
		}
	}
}

func TestANewcomerDoesNotClaimAStoreThatHasHadALeader(t *testing.T) {
	s := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	rightful, stray := New(bucket.Config{}, "localhost", false), New(bucket.Config{}, "localhost", false)
	_, err := record.Swap(t.Context(), s, LeaderKey, record.Record[Leader]{}, Leader{Epoch: 1})
	if err = errors.Join(err, stray.ClaimIfUnused(t.Context(), s), rightful.Claim(t.Context(), s)); err != nil {
		t.Fatal(err)
	}
	if err := stray.ClaimIfUnused(t.Context(), s); !errors.Is(err, ErrOtherCluster) {
		t.Errorf("once the store is claimed, the stray gets %v", err)
	}
}

func TestTheLeadersRecordStandsInForADeletedClaim(t *testing.T) {
	s := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	rightful, stray := New(bucket.Config{}, "localhost", false), New(bucket.Config{}, "localhost", false)
	testkit.Must(record.Swap(t.Context(), s, LeaderKey, record.Record[Leader]{}, Leader{Epoch: 1, Cluster: rightful.Identity()}))
	if err := stray.Claim(t.Context(), s); !errors.Is(err, ErrOtherCluster) {
		t.Errorf("the stray gets %v", err)
	}
	if err := rightful.Claim(t.Context(), s); err != nil {
		t.Error(err)
	}
}

// renewing is a store whose leader renews its record between any two reads.
type renewing struct {
	bucket.Bucket
	leader   Leader
	revision uint64
}

func (r *renewing) Get(ctx context.Context, key string) (bucket.Object, error) {
	if key != LeaderKey {
		return r.Bucket.Get(ctx, key)
	}
	r.revision++
	data, err := record.Encode(r.revision, r.leader)
	return bucket.Object{Data: data}, err
}

func TestALeaderThatNamesNoClusterKeepsStraysOutWhileItRuns(t *testing.T) {
	for _, tls := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", tls), func(t *testing.T) {
			t.Parallel()
			rightful, stray := New(bucket.Config{}, "localhost", tls), New(bucket.Config{}, "localhost", tls)
			listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			go func() { _ = rpc.Serve(t.Context(), listener, rightful.Credentials(Peers), http.NewServeMux()) }() // It ends with the test.
			leader := Leader{Member: Member{Addr: listener.Addr().String()}, Epoch: 1}
			led := record.Store{Bucket: &renewing{Bucket: bucket.NewMemory(), leader: leader}, Clock: clock.System()}
			if _, err := rightful.CheckOwner(t.Context(), led); err != nil {
				t.Error(err)
			}
			// On a machine that is slow enough, the leader seems silent.
			var err error
			for tries := 0; err == nil && tries < 50; tries++ {
				_, err = stray.CheckOwner(t.Context(), led)
			}
			if !errors.Is(err, ErrOtherCluster) {
				t.Fatalf("the stray gets %v", err)
			}

			stopped := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
			testkit.Must(record.Swap(t.Context(), stopped, LeaderKey, record.Record[Leader]{}, leader))
			if _, err := stray.CheckOwner(t.Context(), stopped); err != nil {
				t.Errorf("a cluster whose last leader's address is now another's gets %v", err)
			}
		})
	}
}

type shutStore struct{ bucket.Bucket }

func (shutStore) Get(context.Context, string) (bucket.Object, error) {
	return bucket.Object{}, bucket.ErrBehind
}

func TestARoleDoesNotWaitForAStoreThatRefusesIt(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := New(bucket.Config{}, "localhost", false).CheckOwner(ctx, record.Store{Bucket: shutStore{}, Clock: clock.System()})
	if !errors.Is(err, bucket.ErrBehind) || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}
