package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
)

// ErrUnsound means that a store's conditional writes cannot be trusted to fence a writer.
var ErrUnsound = errors.New("this store lacks sound conditional writes, so Sluice could lose data on it")

// ProbeKey is the small object that Recheck leaves in a bucket. It also begins the keys that Probe uses.
const ProbeKey = "probe"

const (
	staleETag = `"00000000000000000000000000000000"`
	// Two writers meet on each of this many keys. More on one key would prove no
	// more, and some stores make each further one wait for seconds.
	racedKeys = 6
)

func unsound(flaw string) error { return fmt.Errorf("%w: %s", ErrUnsound, flaw) }

// Probe checks all that fencing needs of a store: it rejects writes whose conditions are
// false, a race on either condition has one winner, a read has an ETag, and a batch delete deletes. That takes four
// round trips. It waits out an unreachable store until ctx ends, but not ErrRefused or ErrBehind.
func Probe(ctx context.Context, b Bucket) error {
	prefix := ProbeKey + "-" + rand.Text() + "/"
	p := &prober{bucket: Within(b, prefix)}
	keys := []string{"missing", "existing", "read"}
	checks := []func() error{
		func() error { return p.checkRejections(ctx, "existing", "missing") },
		func() error { return p.checkRead(ctx, "read") },
	}
	for i := range racedKeys {
		keys = append(keys, strconv.Itoa(i))
		checks = append(checks, func() error { return p.checkRaces(ctx, strconv.Itoa(i)) })
	}
	_, flaw := fanOut(checks, func(check func() error) (struct{}, error) { return struct{}{}, check() })
	left, err := Insist(ctx, func(ctx context.Context) ([]Info, error) {
		if err := p.bucket.Delete(ctx, keys...); err != nil {
			return nil, fmt.Errorf("a batch delete: %w", err)
		}
		return p.bucket.List(ctx, "", "")
	})
	if err == nil && len(left) > 0 && !p.repeated.Load() {
		err = fmt.Errorf("%w: it accepted a batch delete, and kept the objects", ErrRefused)
	}
	if err := cmp.Or(flaw, err); err != nil {
		return fmt.Errorf("probe the store: %w", err)
	}
	return nil
}

// Recheck is the part of Probe that takes one round trip, or two the first time, for a node on a store
// that has passed. Many nodes meet on its key, so it takes a throttled write for a rejected one.
func Recheck(ctx context.Context, b Bucket) error {
	p := &prober{bucket: b, shared: true}
	missing := ProbeKey + "-" + rand.Text()
	if err := p.checkRejections(ctx, ProbeKey, missing); err != nil {
		return errors.Join(fmt.Errorf("probe the store: %w", err), b.Delete(ctx, missing))
	}
	return nil
}

type prober struct {
	bucket Bucket
	// shared says that other probers use the same keys.
	shared bool
	// repeated says that some write seemed to fail, and so may yet land.
	repeated atomic.Bool
}

// write is a conditional PUT.
type write struct {
	key  string
	when Condition
}

// attempt is what came of a write.
type attempt struct {
	etag string
	// retried is set if a rejection may be due to an earlier try whose reply was lost.
	retried bool
}

func (a attempt) won() bool { return a.etag != "" }

// checkRejections makes writes whose conditions are false. It creates the key that must exist, if need be.
func (p *prober) checkRejections(ctx context.Context, existing, missing string) error {
	for created := false; ; created = true {
		results, err := p.together(ctx,
			write{existing, Condition{IfAbsent: true}}, write{existing, Condition{IfMatch: staleETag}}, write{missing, Condition{IfMatch: staleETag}})
		switch {
		case err != nil:
			return err
		case results[2].won():
			return unsound("it accepted a PUT whose If-Match named a wrong ETag, for a key that does not exist")
		case results[1].won():
			return unsound("it accepted a PUT whose If-Match named a wrong ETag")
		case results[0].won() && created:
			return unsound("it overwrote an object in spite of If-None-Match: *")
		case created, !results[0].won() && !results[0].retried:
			return nil
		}
	}
}

// checkRead makes sure that an object comes with the ETag that a swap of it must name.
func (p *prober) checkRead(ctx context.Context, key string) error {
	if _, err := p.together(ctx, write{key, Condition{IfAbsent: true}}); err != nil {
		return err
	}
	object, err := Insist(ctx, func(ctx context.Context) (Object, error) { return p.bucket.Get(ctx, key) })
	// Safeguard: probing for the ETag of a read.
	if err == nil && object.ETag == "" {
		return unsound("it gave no ETag for a GET")
	}
	return err
}

// checkRaces has two writers race to create a key, and then to swap it.
func (p *prober) checkRaces(ctx context.Context, key string) error {
	etag, err := p.race(ctx, write{key, Condition{IfAbsent: true}}, "If-None-Match: * for a new key")
	if err == nil && etag != "" {
		_, err = p.race(ctx, write{key, Condition{IfMatch: etag}}, "an If-Match that named the right ETag")
	}
	return err
}

// race returns the winner's ETag, or none if its reply was lost.
func (p *prober) race(ctx context.Context, w write, condition string) (string, error) {
	results, err := p.together(ctx, w, w)
	if err != nil {
		return "", err
	}
	first, second := results[0], results[1]
	switch {
	case first.won() && second.won():
		return "", unsound("it accepted two simultaneous PUTs with " + condition)
	case !first.won() && !second.won() && !first.retried && !second.retried:
		return "", unsound("it rejected every PUT with " + condition)
	}
	return cmp.Or(first.etag, second.etag), nil
}

func (p *prober) together(ctx context.Context, writes ...write) ([]attempt, error) {
	return fanOut(writes, func(w write) (attempt, error) {
		data, tries := []byte(rand.Text()), 0
		etag, err := Insist(ctx, func(ctx context.Context) (string, error) {
			if tries++; tries > 1 {
				p.repeated.Store(true)
			}
			etag, err := p.bucket.Put(ctx, w.key, data, w.when)
			if p.shared && errors.Is(err, ErrThrottled) {
				// A store that allows one write a second to a key refuses the loser so. It shows nothing of an earlier try.
				err, tries = ErrPrecondition, 1
			}
			return etag, err
		})
		switch {
		case err == nil && etag == "":
			return attempt{}, unsound("it gave no ETag for a PUT")
		case err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPrecondition):
			return attempt{}, err
		}
		return attempt{etag, tries > 1}, nil
	})
}
