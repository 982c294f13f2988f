package cluster

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
)

// rereadEvery is how soon a role finds that its cluster file has other keys.
const rereadEvery = time.Second

// Now returns the cluster with its present keys, which do not change afterwards.
func (c Config) Now() Config {
	if c.keys == nil {
		return c
	}
	return c.withKeysOf(c.keys.Load())
}

func (c Config) withKeysOf(file *Config) Config {
	c.Secret, c.Next, c.Previous, c.Retired = file.Secret, file.Next, file.Previous, file.Retired
	c.Store.AccessKey, c.Store.SecretKey, c.Store.Pin = file.Store.AccessKey, file.Store.SecretKey, file.Store.Pin
	c.keys, c.Store.Follow = nil, nil
	return c
}

// following returns the cluster as one whose keys Adopt can change, in all that has been made from it.
func (c Config) following() Config {
	first := c.Now()
	c.keys = new(atomic.Pointer[Config])
	c.keys.Store(&first)
	c.Store.Follow = derived(c, Config.storeAccess)
	return c
}

// derived returns a function that calls derive once for each version of the keys.
func derived[T any](c Config, derive func(Config) T) func() T {
	type result struct {
		of    *Config
		value T
	}
	var last atomic.Pointer[result]
	return func() T {
		file, known := c.keys.Load(), last.Load()
		if known == nil || known.of != file {
			known = &result{file, derive(c.withKeysOf(file))}
			last.Store(known)
		}
		return known.value
	}
}

func (c Config) storeAccess() bucket.Access {
	access := c.Store.Access()
	if own := c.Credentials(Storage); own.Pin == c.Store.Pin {
		for _, other := range own.Others {
			access.Pins = append(access.Pins, other.Pin)
		}
	}
	return access
}

var errUnrelatedFile = errors.New("it lacks the secret that this process uses, so it is another cluster's, or skips a step of `sluice cluster rotate`")

// Adopt gives a cluster that Connect has returned the keys of a later version of its file.
func (c Config) Adopt(file Config) (changed bool, _ error) {
	switch {
	case file.Keyring() == c.Keyring():
		return false, nil
	// Safeguard: a process keeps the secret that it uses.
	case !file.accepts(c.Identity()):
		return false, errUnrelatedFile
	}
	c.takeKeys(file)
	return true, nil
}

func (c Config) takeKeys(file Config) {
	c.keys.Store(&file)
	rpc.EndLapsedCalls()
}

// Follow adopts each version of the cluster file at path, until ctx ends. Its other settings are read only at a start.
// No rotation waits for a process that has not joined, so until then it may skip steps, as it would by starting again.
func (c Config) Follow(ctx context.Context, path string, joined func() bool) {
	var complaint string
	for clock.Sleep(ctx, clock.System(), rereadEvery) == nil {
		var changed bool
		file, err := ReadConfig(path)
		if err == nil {
			changed, err = c.Adopt(file)
		}
		if errors.Is(err, errUnrelatedFile) && !joined() && file.HasHad(c.Identity()) {
			c.takeKeys(file)
			changed, err = true, nil
		}
		switch {
		case changed:
			slog.Info("the cluster file has other keys", "step", file.Step())
		case err == nil:
			complaint = ""
		case err.Error() != complaint:
			complaint = err.Error()
			slog.Warn("ignoring the cluster file, and keeping the present keys", "err", err)
		}
	}
}
