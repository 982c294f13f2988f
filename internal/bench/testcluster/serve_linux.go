package testcluster

import (
	"net"
	"net/http"
)

// Serve runs a handler of the test's where every machine can reach it, until the test ends. It returns the URL.
func (s *Site) Serve(handler http.Handler) string {
	listener, err := net.Listen("tcp", s.network.address(hub)+":0")
	s.Must(err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // It ends only when it is closed.
	s.t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String()
}
