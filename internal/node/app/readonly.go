package app

import "errors"

// ErrReadOnly refuses SQL or an effect that writes, in OnAsk or in a request that OnReadOnly has named. The event then fails, whatever the app answers.
var ErrReadOnly = errors.New("App.ReadOnly says that this request only reads, or it is a question, but its handler tried to write, or to start a stream, timer, letter or task")

// Writes reports whether an effect that is part of a transaction changes or starts anything.
func (e Effect) Writes() bool {
	return e.Op != Sockets && e.Op != SocketState && e.Op != Ask && e.Op != RunState
}
