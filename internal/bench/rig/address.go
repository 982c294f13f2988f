package rig

import (
	"errors"
	"net"
)

// ReserveAddress returns a local address on which another process can soon listen.
//
// A port that was merely found free can be given to somebody else first. So this leaves a connection of the port's in TIME_WAIT.
// For a minute Linux then picks that port for no socket, while a listener that names it, with SO_REUSEADDR as Go's have, still gets it.
func ReserveAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return "", err
	}
	server, err := listener.Accept()
	if err != nil {
		return "", errors.Join(err, client.Close())
	}
	// The end that closes first is the one that waits.
	return listener.Addr().String(), errors.Join(server.Close(), client.Close())
}
