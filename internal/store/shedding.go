package store

import "net"

// sheddingListener closes, unread, the connections whose clients gave up while they waited to be accepted.
// A process that has fallen behind would otherwise work only for those, while their successors queue behind them.
type sheddingListener struct{ net.Listener }

func (l sheddingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !abandoned(conn) {
			return conn, err
		}
		_ = conn.Close() // Nothing was written to it.
	}
}
