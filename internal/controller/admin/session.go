package admin

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/controller/dashboard"
)

const newSession Endpoint[None, session] = "/v1/session"

// session has a token for the dashboard. Its role only tells the page which buttons to offer.
type session struct {
	Token string `json:"token"`
	Role  Role   `json:"role"`
}

// DashboardLink returns a URL that opens the dashboard. It has the address at which this client
// reached the leader, since a tunnel or a proxy may be the only way there.
func (c *Client) DashboardLink(ctx context.Context) (string, error) {
	opened, err := newSession.Call(ctx, c, None{})
	if err != nil {
		return "", err
	}
	leader, err := c.currentLeader(ctx)
	fleets, previews := c.URL("*"), strings.Replace(c.URL("*.*"), "*.*", "*", 1)
	c.mu.Lock()
	defer c.mu.Unlock()
	fragment := url.Values{"token": {opened.Token}, "role": {string(opened.Role)}, "controllers": {strings.Join(c.addrs, ",")}, "fleets": {fleets}, "previews": {previews}}
	return c.scheme + "://" + leader.addr + dashboard.Path + "#" + fragment.Encode(), err
}

// A session token is its expiry and the hash of the token that asked for it, signed. No controller keeps it.
const (
	sessionPrefix   = "sluice_session_"
	sessionLifetime = 12 * time.Hour
)

// A session may do what its token may, on the routes that are onDashboard.
func (s *server) mountSessions() {
	serve(s, newSession, looks(Viewer).ofAnyFleet(), func(ctx context.Context, _ None) (session, error) {
		caller := callerOf(ctx)
		return session{s.session(s.now().Add(sessionLifetime).Unix(), caller.Hash), caller.Role}, nil
	})
}

func (s *server) session(expires int64, hash string) string {
	return signSession(s.credentials.Now().Token, expires, hash)
}

func signSession(key string, expires int64, hash string) string {
	claim := fmt.Sprint(sessionPrefix, expires, "_", hash)
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(claim))
	return fmt.Sprintf("%s_%x", claim, mac.Sum(nil))
}

// openSession reports whether text is a live session's token. The hash is empty if root asked for it.
func (s *server) openSession(text string) (hash string, live bool) {
	digits, rest, _ := strings.Cut(strings.TrimPrefix(text, sessionPrefix), "_")
	hash, _, _ = strings.Cut(rest, "_")
	expires, err := strconv.ParseInt(digits, 10, 64)
	signed := func(key string) bool { return hmac.Equal([]byte(text), []byte(signSession(key, expires, hash))) }
	return hash, err == nil && slices.ContainsFunc(s.credentials.Tokens(), signed) && s.now().Unix() < expires
}
