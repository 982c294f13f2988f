package node_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// stallingEngine keeps each commit waiting for as long as it may, as one does whose store is far behind.
type stallingEngine struct{ engine.Engine }

func (e stallingEngine) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := e.Engine.Begin(ctx, cell)
	return stalledTxn{txn, ctx}, err
}

type stalledTxn struct {
	engine.Txn
	ctx context.Context
}

func (t stalledTxn) Commit(*engine.Change) (engine.Proof, error) {
	<-t.ctx.Done()
	return nil, context.Cause(t.ctx)
}

func TestACommitThatIsStalledForTooLongIsRefusedForOverload(t *testing.T) {
	w := NewWorld(t, Counter(nil), func(l *launch.Limits) { l.HandlerMillis = 1000 })
	w.Wrap = func(e engine.Engine) engine.Engine { return stallingEngine{e} }
	w.RollOut()
	w.Expect(w.Request("a", "/"), "refused: too many writes are waiting for the store")
	if refused := w.Admission.Counts.UsersRefused.Load(); refused != 1 {
		t.Errorf("%d refusals were counted", refused)
	}
}

func TestARequestWhoseClientHasLeftDoesNotCountAsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hold := NewHoldUp(t)
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/slow": hold.Serve}))
		first := w.Attempt(w.Request("a", "/slow"))
		hold.Await(t, 1)
		queued := w.Request("a", "/")
		queued.Node = w.Kernel.Name
		ctx, leave := context.WithCancel(t.Context())
		leave()
		if got, counted := w.Do(ctx, queued), w.Admission.Counts.UsersUnserved.Load(); got.Outcome != link.Refused || counted != 0 {
			t.Errorf("it got %+v, and %d refusals were counted", got, counted)
		}
		hold.Release()
		<-first
	})
}

func TestARequestWhoseClientTimesOutCountsAsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hold := NewHoldUp(t)
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/slow": hold.Serve}))
		first := w.Attempt(w.Request("a", "/slow"))
		hold.Await(t, 1)
		queued := w.Request("a", "/")
		queued.Node = w.Kernel.Name
		ctx, leave := context.WithCancel(t.Context())
		defer time.AfterFunc(2*time.Second, leave).Stop()
		if got, counted := w.Do(ctx, queued), w.Admission.Counts.UsersUnserved.Load(); got.Outcome != link.Refused || counted != 1 {
			t.Errorf("it got %+v, and %d refusals were counted", got, counted)
		}
		hold.Release()
		<-first
	})
}

// A gateway sends one after each request whose client has left.
func TestACloseThatIsRefusedDoesNotCountAsAUsersRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hold := NewHoldUp(t)
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/slow": hold.Serve}))
		first := w.Attempt(w.Request("a", "/slow"))
		hold.Await(t, 1)
		got, counts := <-w.Attempt(w.Step("a", "", link.Socket{Op: link.SocketClose, ID: "x"}, "")), &w.Admission.Counts
		if counted := counts.UsersUnserved.Load() + counts.UsersRefused.Load(); got.Outcome != link.Refused || counted != 0 {
			t.Errorf("it got %+v, and %d refusals were counted", got, counted)
		}
		hold.Release()
		<-first
	})
}
