package front

import (
	"crypto/tls"
	"net"

	"sluice.dev/sluice/internal/base/handshake"
)

// Secure returns a listener of TLS whose handshakes take turns. Only Listen may serve it.
func Secure(inner net.Listener, config *tls.Config, turns handshake.Turns) net.Listener {
	return secureListener{inner, config, turns}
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
