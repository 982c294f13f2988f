package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strings"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A preview token is this prefix, its fleet's name, an underscore, and a random part.
const previewTokenPrefix = "sluice_preview_"

// NewPreviewToken returns a token that, once its hash is added to a fleet, may manage that fleet's previews.
func NewPreviewToken(fleet string) string { return previewTokenPrefix + fleet + "_" + rand.Text() }

// RootName names the token that a cluster begins with.
const RootName = "root"

// root holds the token that comes from the cluster's secret.
var root = Token{Name: RootName, Role: Admin}

type callerKey struct{}

func callerOf(ctx context.Context) caller {
	who, _ := ctx.Value(callerKey{}).(caller)
	return who
}

var errUnauthorized = &rpc.Error{Status: http.StatusUnauthorized, Message: "wrong or missing credentials"}

// authenticate also ends the calls under way of a token that is revoked.
func (s *server) authenticate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancelCause(r.Context())
		defer cancel(nil)
		who, valid, err := s.identify(r)
		ctx = context.WithValue(context.WithValue(ctx, callerKey{}, who), originKey{}, s.originOf(r))
		if err != nil {
			s.noteRefusal(ctx, "", nil, err)
			rpc.Fail(w, refusal(err, ""))
			return
		}
		if valid != nil {
			defer context.AfterFunc(valid, func() { cancel(errUnauthorized) })()
		}
		ctx = context.WithValue(ctx, callKey{}, r.URL.Query().Get(callParameter))
		ctx = context.WithValue(ctx, identifyKey{}, func() error {
			_, _, err := s.identify(r)
			return refusal(err, "")
		})
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// identify also returns, for a token with a role, a context that ends when it is revoked.
func (s *server) identify(r *http.Request) (who caller, valid context.Context, err error) {
	text, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	hash, session := s.openSession(text)
	revocable := true
	switch who.dashboard = session; {
	case s.credentials.Authorizes(r.Header), session && hash == "":
		who.Token, revocable = root, false
	case session && r.URL.Path == string(Leader):
		// A standby knows no tokens, and must still tell the page where the leader is.
		who.Token, revocable = Token{Name: "a session", Role: Viewer}, false
	case session:
		who.Token, valid, err = s.findToken(r.Context(), hash)
	case strings.HasPrefix(text, tokenPrefix):
		who.Token, valid, err = s.findToken(r.Context(), fleet.HashToken(text))
	case strings.HasPrefix(text, previewTokenPrefix):
		who.Token, err = s.findPreviewToken(text)
	default:
		return who, nil, errUnauthorized
	}
	if err == nil {
		err = who.checkExpiry(s.now())
	}
	if err == nil && revocable {
		err = s.checkUnreplaced(r.Context())
	}
	return who, valid, s.unlessOutdated(err)
}

// checkUnreplaced fails if a successor may have revoked what this controller remembers.
func (s *server) checkUnreplaced(ctx context.Context) error {
	if s.CheckRivals == nil || s.Controller.Confirmed() {
		return nil
	}
	if err := s.CheckRivals(ctx); err != nil && !s.Controller.Confirmed() {
		return tryAgain("the controller has lost touch with the store, and " + err.Error() + ", so only root's context file works for now")
	}
	return nil
}

func (s *server) findPreviewToken(text string) (Token, error) {
	name, _, _ := strings.Cut(strings.TrimPrefix(text, previewTokenPrefix), "_")
	parent, err := s.Controller.Fleet(name)
	if errors.Is(err, fleet.ErrNotLeader) {
		return Token{}, err
	}
	token, found := parent.FindToken(text)
	if err != nil || !found {
		return Token{}, errUnauthorized
	}
	return Token{Name: token.Name, Fleet: parent.Name, FleetID: parent.ID, Expires: token.Expires}, nil
}

// admit lets a call about the named fleet through, if this controller leads and the caller may make it.
func (s *server) admit(ctx context.Context, rule access, name string) error {
	who := callerOf(ctx)
	if err := rule.check(who, name); err != nil {
		return err
	}
	if !s.leading() {
		return fleet.ErrNotLeader
	}
	if who.Fleet == "" {
		return nil
	}
	f, err := s.Controller.Fleet(cmp.Or(name, who.Fleet))
	if err == nil && !who.owns(f) {
		err = fleet.ErrUnknown
	}
	if name == "" && errors.Is(err, fleet.ErrUnknown) { // The token has lapsed with its fleet.
		return errUnauthorized
	}
	return err
}

func (s *server) leading() bool {
	_, leading := s.Controller.Leader()
	return leading
}
