package cluster

import (
	"context"
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
)

// ErrNameTaken means that a running process of the same role has the name.
var ErrNameTaken = errors.New("give each a --name of its own")

// CheckName returns the record of any earlier process that had self's name. It fails with ErrNameTaken if that process still answers.
func (c Config) CheckName(ctx context.Context, s record.Store, prefix string, self Member) (record.Record[Member], error) {
	earlier, err := record.Read[Member](ctx, s, prefix+self.Name)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return earlier, nil
	case err != nil:
		return earlier, err
	}
	return earlier, c.checkGone(ctx, prefix, earlier.Value, self)
}

// TakeName records self in place of the record that CheckName returned. It fails with ErrNameTaken if a running process has been quicker.
func (c Config) TakeName(ctx context.Context, s record.Store, prefix string, earlier record.Record[Member], self Member) error {
	for {
		current, err := record.Swap(ctx, s, prefix+self.Name, earlier, self)
		switch {
		case errors.Is(err, record.ErrLost) && earlier.Revision > 0: // The earlier process has taken its record away.
			earlier = record.Record[Member]{}
		case !errors.Is(err, record.ErrConflict):
			return err
		default:
			if err := c.checkGone(ctx, prefix, current.Value, self); err != nil {
				return err
			}
			earlier = current
		}
	}
}

// checkGone takes silence for an end, or no machine could replace a dead one. A store's address serves S3, and is not asked.
func (c Config) checkGone(ctx context.Context, prefix string, other, self Member) error {
	if other.Addr == self.Addr || prefix == StoresPrefix {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	if identity, _ := c.identityAt(ctx, other.Addr); identity != prefix+self.Name {
		return nil
	}
	return fmt.Errorf("the process at %s is running as %s, and so is this one: %w", other.Addr, self.Name, ErrNameTaken)
}

// identityAt returns the key of the member that listens at an address.
func (c Config) identityAt(ctx context.Context, addr string) (string, error) {
	client := rpc.NewClient(c.Credentials(Peers))
	defer client.Close()
	return rpc.Call[string](ctx, client, addr, identityPath, struct{}{})
}
