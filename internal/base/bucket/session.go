package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// ErrUnconfined means that the store lets a session reach beyond the prefix that its policy names.
var ErrUnconfined = errors.New("this store does not keep a session to its prefix")

const tidyPatience = 5 * time.Second

// trySession returns nil only if the store, which knows the session, has denied it each kind of access
// beside its prefix. A policy is only a request: some servers take one, and do not enforce it.
func trySession(ctx context.Context, root *client, issued Config) error {
	session, err := root.as(issued)
	if err != nil {
		return err
	}
	// A store denies everything to a session that it has not heard of yet.
	if _, err := session.List(ctx, issued.Prefix+ProbeKey, ""); err != nil {
		return fmt.Errorf("try the session in its prefix: %w", err)
	}
	// The object lies where other fleets' data does. It must exist, as S3 denies the read of a missing key to all who may not list.
	beside, _ := path.Split(strings.TrimSuffix(issued.Prefix, "/"))
	key, data := beside+ProbeKey+"-"+rand.Text(), []byte("outside")
	if _, err = root.Put(ctx, key, data, Condition{}); err == nil {
		err = tryOutside(ctx, session, key, data)
	}
	// The object goes even if the caller has left, or the store fails for a moment.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyPatience)
	defer cancel()
	_, left := Retry(ctx, clock.System(), func(ctx context.Context) (struct{}, error) { return struct{}{}, root.Delete(ctx, key) })
	return errors.Join(err, left)
}

func tryOutside(ctx context.Context, session Bucket, key string, data []byte) error {
	tries := []struct {
		verb string
		call func() error
	}{
		{"read", func() error { _, err := session.Get(ctx, key); return err }},
		{"list", func() error { _, err := session.List(ctx, key, ""); return err }},
		{"write", func() error { _, err := session.Put(ctx, key, data, Condition{}); return err }},
		{"delete", func() error { return session.Delete(ctx, key) }},
	}
	for _, try := range tries {
		err := try.call()
		if err == nil {
			return fmt.Errorf("%w: one could %s %s", ErrUnconfined, try.verb, key)
		}
		if r := rejectionOf(err); r == nil || r.Code != "AccessDenied" {
			return fmt.Errorf("try whether the session can %s outside its prefix: %w", try.verb, err)
		}
	}
	return nil
}

// as returns a client that signs with a session's keys, and that expects to be refused. It shares c's connections, and what c knows of the store's clock.
func (c *client) as(session Config) (*client, error) {
	other, err := newClient(session)
	if err != nil {
		return nil, err
	}
	other.quiet = true
	for i, e := range other.endpoints {
		e.connections = c.endpoints[i].connections
		e.skew.Store(c.endpoints[i].skew.Load())
	}
	return other, nil
}
