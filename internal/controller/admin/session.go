package admin

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/controller/dashboard"
)

// newSession answers with a session token.
const newSession Endpoint[None, string] = "/v1/session"

// DashboardLink returns a URL that opens the dashboard. It has the address at which this client
// reached the leader, since a tunnel or a proxy may be the only way there.
func (c *Client) DashboardLink(ctx context.Context) (string, error) {
	token, err := newSession.Call(ctx, c, None{})
	if err != nil {
		return "", err
	}
	leader, err := c.currentLeader(ctx)
	return c.scheme + "://" + leader.addr + dashboard.Path + "#token=" + token, err
}

// A session token is its expiry, signed. Any controller can check one, and none keeps it.
const (
	sessionPrefix   = "sluice_session_"
	sessionLifetime = 12 * time.Hour
)

// sessionPaths is all that the dashboard does. A session cannot run a new program, or read a cell or a log.
var sessionPaths = []string{
	string(Leader), string(Fleets), string(Hosts), string(Status), string(Describe), string(Previews), string(Events),
	string(Pause), string(Resume), string(Promote), string(Rollback),
}

func (s *server) session(expires int64) string {
	claim := fmt.Sprint(sessionPrefix, expires)
	mac := hmac.New(sha256.New, []byte(s.credentials.Token))
	mac.Write([]byte(claim))
	return fmt.Sprintf("%s_%x", claim, mac.Sum(nil))
}

// sessionAllows reports whether token is a live session's, and may call path.
func (s *server) sessionAllows(token, path string) bool {
	digits, _, _ := strings.Cut(strings.TrimPrefix(token, sessionPrefix), "_")
	expires, err := strconv.ParseInt(digits, 10, 64)
	return err == nil && hmac.Equal([]byte(token), []byte(s.session(expires))) &&
		time.Now().Unix() < expires && slices.Contains(sessionPaths, path)
}
