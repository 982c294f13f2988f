package admin

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
)

// clientLinger keeps a client's connections open from one of a command's calls to the next.
const clientLinger = 2 * time.Second

// sharedClients has one client for each fleet whose ranges a command is visiting, so that a visit needs no handshake.
type sharedClients struct {
	mu      sync.Mutex
	byFleet map[string]*sharedClient
}

type sharedClient struct {
	*rpc.Client
	users int
}

// share returns a fleet's client, for use until ctx ends.
func (s *sharedClients) share(ctx context.Context, fleetID string, newClient func() *rpc.Client) *rpc.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byFleet == nil {
		s.byFleet = map[string]*sharedClient{}
	}
	c := s.byFleet[fleetID]
	if c == nil {
		c = &sharedClient{Client: newClient()}
		s.byFleet[fleetID] = c
	}
	c.users++
	context.AfterFunc(ctx, func() { time.AfterFunc(clientLinger, func() { s.release(fleetID) }) })
	return c.Client
}

func (s *sharedClients) release(fleetID string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.byFleet[fleetID]
	if c.users--; c.users == 0 {
		delete(s.byFleet, fleetID)
		c.Close()
	}
}
