package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
)

// ErrUnsound means that a store's conditional writes cannot be trusted to fence a writer.
var ErrUnsound = errors.New("this store lacks sound conditional writes, so Sluice could lose data on it")

// ProbeKey is the small object that Probe leaves in a bucket.
const ProbeKey = "probe"

const (
	staleETag    = `"00000000000000000000000000000000"`
	racingSwaps  = 4
	probeRetries = 3
)

// write is a conditional PUT that Probe tries.
type write struct {
	key  string
	when Condition
}

// Probe checks that the store rejects the writes that fencing needs it to. That
// takes one round trip, or two the first time, when swaps are also made to race.
// It waits out an unreachable store until ctx ends, but not ErrRefused or ErrBehind.
func Probe(ctx context.Context, b Bucket) error {
	var etag string // of the object, if this call created it
	missingKey := ProbeKey + "-" + rand.Text()
	for range probeRetries {
		writes := []write{{ProbeKey, Condition{IfAbsent: true}}, {ProbeKey, Condition{IfMatch: staleETag}}, {missingKey, Condition{IfMatch: staleETag}}}
		if etag != "" {
			writes = append(writes, slices.Repeat([]write{{ProbeKey, Condition{IfMatch: etag}}}, racingSwaps)...)
		}
		results, err := fanOut(writes, func(w write) (attempt, error) { return tryPut(ctx, b, w) })
		if err != nil {
			return fmt.Errorf("probe the store: %w", err)
		}
		create, stale := results[0], results[1]
		fault := judge(etag != "", create, stale, results[2], results[3:])
		switch {
		case fault != "":
			// The next probe must run the whole test again.
			return errors.Join(fmt.Errorf("%w: %s", ErrUnsound, fault), b.Delete(ctx, ProbeKey, missingKey))
		case create.won():
			etag = create.etag
		case !stale.missing:
			return nil
		}
	}
	return fmt.Errorf("%w: it says that an object exists to If-None-Match, and that it does not to If-Match", ErrUnsound)
}

// judge describes what a store did wrong in one round, if anything.
func judge(existed bool, create, stale, ofMissing attempt, swaps []attempt) string {
	winners, unsure := 0, false
	for _, swap := range swaps {
		if swap.won() {
			winners++
		}
		unsure = unsure || swap.retried
	}
	switch {
	case ofMissing.won():
		return "it accepted a PUT whose If-Match named a wrong ETag, for a key that does not exist"
	case stale.won():
		return "it accepted a PUT whose If-Match named a wrong ETag"
	case existed && create.won():
		return "it overwrote an object in spite of If-None-Match: *"
	case winners > 1:
		return fmt.Sprintf("%d simultaneous PUTs with the same If-Match all succeeded", winners)
	case existed && winners == 0 && !unsure:
		return "it rejected every PUT whose If-Match named the right ETag"
	}
	return ""
}

type attempt struct {
	etag    string
	missing bool
	// retried is set if a rejection may be due to an earlier try whose reply was lost.
	retried bool
}

func (a attempt) won() bool { return a.etag != "" }

func tryPut(ctx context.Context, b Bucket, w write) (attempt, error) {
	data, tries := []byte(rand.Text()), 0
	etag, err := insist(ctx, func(ctx context.Context) (string, error) {
		tries++
		return b.Put(ctx, w.key, data, w.when)
	})
	switch {
	case err == nil && etag == "":
		return attempt{}, fmt.Errorf("%w: it gave no ETag for a PUT", ErrUnsound)
	case err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPrecondition):
		return attempt{}, err
	}
	return attempt{etag, errors.Is(err, ErrNotFound), tries > 1}, nil
}
