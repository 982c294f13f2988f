package front

import (
	"crypto/tls"
	"net"

	"sluice.dev/sluice/internal/base/handshake"
	"sluice.dev/sluice/internal/base/threads"
)

// Secure returns a listener of TLS whose handshakes take turns. Only Listen may serve it.
func Secure(inner net.Listener, config *tls.Config) net.Listener {
	return secureListener{inner, config, handshake.NewTurns(threads.Cores())}
}

type secureListener struct {
	net.Listener
	config *tls.Config
	turns  handshake.Turns
}

func (l secureListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.turns.Server(raw, l.config), nil
}
