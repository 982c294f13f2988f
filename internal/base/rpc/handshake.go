package rpc

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"strings"

	"sluice.dev/sluice/internal/base/direct"
	"sluice.dev/sluice/internal/base/lazy"
)

// Knock is Dial to a server that may have any key. It only shows that the server can be reached: send nothing on the connection.
func (c Credentials) Knock(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := direct.Dial(ctx, "tcp", addr)
	if err != nil || c.Pin == "" {
		return conn, err
	}
	secured := tls.Client(conn, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}) //nolint:gosec // Nothing is sent or read.
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // The handshake's error says more.
		return nil, err
	}
	return secured, nil
}

// hungUp matches what net/http logs when a connection ends during its handshake. A caller that no longer needs
// a connection does that, and so do a probe of the port and a server that stops.
var hungUp = lazy.Regexp(`^http: TLS handshake error .*(EOF|connection reset by peer|broken pipe|use of closed network connection)$`)

// serverLog takes the lines of an http.Server's ErrorLog.
type serverLog struct{}

func (serverLog) Write(p []byte) (int, error) {
	if line := strings.TrimSpace(string(p)); hungUp().MatchString(line) {
		slog.Debug(line)
	} else {
		slog.Warn(line)
	}
	return len(p), nil
}
