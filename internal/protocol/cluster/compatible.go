package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
)

const (
	// A newcomer asks this many controllers, and as many hosts.
	membersAsked = 4
	// askPatience is the longest that a dead machine can delay a newcomer.
	askPatience = time.Second
)

// CheckCompatible fails if the cluster has another stored format than this build, or runs with another protocol.
// A role must call it before it writes a record, which the others might be unable to read. And
// a controller that nobody understands could still win an election, and would then repair nothing.
func (c Config) CheckCompatible(ctx context.Context, s record.Store, self Member) error {
	var keys []string
	for _, prefix := range []string{ControllersPrefix, HostsPrefix} {
		listed, err := s.List(ctx, prefix, "")
		if err != nil {
			return err
		}
		for _, info := range listed[:min(len(listed), membersAsked)] {
			keys = append(keys, info.Key)
		}
	}
	outcomes := make([]error, len(keys))
	var asking sync.WaitGroup
	for i, key := range keys {
		asking.Go(func() { outcomes[i] = c.ask(ctx, s, key, self) })
	}
	asking.Wait()
	return incompatibility(outcomes)
}

var errSelf = errors.New("the record is of an earlier life of this process")

func (c Config) ask(ctx context.Context, s record.Store, key string, self Member) error {
	found, err := record.Read[Member](ctx, s, key)
	if err != nil {
		return err
	}
	if found.Value.Addr == self.Addr {
		return errSelf
	}
	if err := c.ping(ctx, found.Value, askPatience); err != nil {
		return fmt.Errorf("%s: %w", found.Value.Name, err)
	}
	return nil
}

// incompatibility judges what came of asking some members. Neither one damaged record nor one
// odd member may keep a role out, and nor may silence, or a stopped cluster could never start.
func incompatibility(outcomes []error) error {
	var accepted int
	var unreadable, refused []error
	for _, err := range outcomes {
		switch refusal, ok := errors.AsType[*rpc.Error](err); {
		case err == nil:
			accepted++
		case errors.Is(err, record.ErrDamaged):
			unreadable = append(unreadable, err)
		case ok && refusal.Status == http.StatusUpgradeRequired:
			refused = append(refused, err)
		}
	}
	switch {
	case len(unreadable) > 0 && len(unreadable) == len(outcomes):
		return fmt.Errorf("this build cannot read the cluster's records: %w", unreadable[0])
	case len(refused) > accepted:
		return fmt.Errorf("this build cannot run beside the cluster's: %w", refused[0])
	}
	return nil
}
