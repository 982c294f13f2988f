package sealed

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/link"
)

func TestATurnLastsUntilItIsYieldedOrItsHolderHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := newTurns(), time.Now()
		first, _ := turns.await(t.Context())
		brief, cancel := context.WithTimeout(t.Context(), longestTurn/2)
		defer cancel()
		if _, err := turns.await(brief); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("two holders have a turn: %v", err)
		}
		second, _ := turns.await(t.Context())
		if waited := time.Since(began); waited != longestTurn {
			t.Errorf("the second holder waited for %v", waited)
		}
		first.Spent["GET /a"], second.Spent["GET /a"] = 1, 2
		if turns.yield(first) || !turns.yield(second) || turns.end(second.Number+1) {
			t.Error("only the present turn can be ended")
		}
		if third, _ := turns.await(t.Context()); third.Spent["GET /a"] != 3 || third.Waiting != 0 {
			t.Errorf("the third turn is %+v", third)
		}
	})
}

func TestOnlyAReadIsAdmittedWhileTheNetworkIsOpen(t *testing.T) {
	for _, r := range []*link.Request{
		{Method: http.MethodPost}, {Method: http.MethodGet, Errand: link.Mail}, {Method: http.MethodGet, Socket: link.Socket{Op: link.SocketSend}},
	} {
		if _, err := new(server).prime(t.Context(), r); err == nil {
			t.Errorf("%+v was run", r)
		}
	}
}
