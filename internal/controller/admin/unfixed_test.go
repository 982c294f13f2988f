package admin

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestK2_3AJumpOfTheStoresClockAndTheLeadersEndsNoToken(t *testing.T) {
	w, token := newWorld(t), NewToken()
	_, err := CreateToken.Call(t.Context(), w.client, Token{Name: "ada", Role: Viewer, Hash: fleet.HashToken(token), Expires: time.Now().Add(time.Hour)})
	w.must(err)
	statusAfter := func(jump time.Duration) int {
		var ahead time.Duration
		wall := func() time.Time { return time.Now().Round(0).Add(ahead) }
		calendar := clock.NewCalendar(clock.System(), wall, slog.New(slog.DiscardHandler))
		for _, ahead = range []time.Duration{0, jump} {
			calendar.Lead(clock.Span{From: wall(), To: wall().Add(time.Second)})
		}
		api := NewServer(Config{Controller: datedController{fakeController{w, 0}, calendar}, Cluster: w.config, Bucket: w.bucket})
		w.intercept.Store(new(func(rw http.ResponseWriter, r *http.Request, _ http.Handler) { api.ServeHTTP(rw, r) }))
		_, err := rpc.Call[[]Summary](t.Context(), rpc.NewClient(rpc.Credentials{Token: token}), w.addrs[0], string(Previews), Ref{"notes"})
		return statusOf(err)
	}
	if status := statusAfter(0); status != http.StatusOK {
		t.Fatalf("with no jump, the status is %d", status)
	}
	status := statusAfter(24 * time.Hour)
	testkit.KnownIssue(t, status == http.StatusUnauthorized, "a token with an hour left gets status %d", status)
}

func TestK3_8AReplacedLeaderWithoutTheStoreLetsARevokedTokenIn(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t)
	revoked, store := fleet.HashToken(w.token("ada", Viewer, "")), &absentStore{Bucket: w.bucket}
	s := newServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: store})
	_, _, err := s.findToken(t.Context(), revoked)
	w.must(err)
	store.away.Store(true)
	successor := newServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: w.bucket})
	w.must(successor.changeTokens(t.Context(), func([]Token) ([]Token, error) { return nil, nil }))
	w.unconfirmed.Store(true)
	token, _, err := s.findToken(t.Context(), revoked)
	testkit.KnownIssue(t, err == nil, "it finds the token %q", token.Name)
}

type datedController struct {
	fakeController
	calendar *clock.Calendar
}

func (c datedController) Time() clock.Reading { return c.calendar.Present() }
