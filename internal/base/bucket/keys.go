package bucket

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

// FromAWS, as a Config's Credentials, asks for those of the AWS SDK's providers.
const FromAWS = "aws"

const (
	soonestRenewal = time.Second
	// latestRenewal also bounds the harm of a key that is replaced before it expires.
	latestRenewal   = 5 * time.Minute
	renewalPatience = 30 * time.Second
)

// Keys are credentials that change. Those of a Service are only a SessionToken. They are renewed in the background, so a request waits only if there are none that are valid.
// The SDK's own cache would make every request wait for a renewal, and fail with it.
type Keys struct {
	fetch    aws.CredentialsProviderFunc
	now      func() time.Time
	held     atomic.Pointer[heldKeys]
	renewing singleflight.Group
	alarm    rate.Sometimes
}

type heldKeys struct {
	aws.Credentials
	// From due on, a use begins a renewal. From stale on, it also waits for that.
	due, stale time.Time
}

// NewKeys calls fetch when they are first used.
func NewKeys(fetch aws.CredentialsProviderFunc) *Keys {
	// By the wall clock, as an expiry is: it counts the time for which the machine was suspended.
	return &Keys{fetch: fetch, now: func() time.Time { return time.Now().Round(0) }, alarm: rate.Sometimes{Interval: 10 * time.Second}}
}

// hold schedules the renewal of keys that have just been fetched.
func hold(keys aws.Credentials, now time.Time) *heldKeys {
	left := keys.Expires.Sub(now)
	switch {
	case !keys.CanExpire:
		left = 2 * latestRenewal
	case left <= 0:
		// This machine's clock may be ahead, or the provider behind. Only the store can tell.
		return &heldKeys{keys, now.Add(soonestRenewal), now.Add(latestRenewal)}
	}
	return &heldKeys{keys, now.Add(min(max(left/2, soonestRenewal), latestRenewal, left)), now.Add(left)}
}

// Retrieve implements aws.CredentialsProvider. While the provider fails, it returns the last keys, even expired ones.
func (k *Keys) Retrieve(ctx context.Context) (aws.Credentials, error) {
	held, now := k.held.Load(), k.now()
	// A due time that is too far off means that the clock was set back.
	if held != nil && now.Before(held.due) && held.due.Sub(now) <= latestRenewal {
		return held.Credentials, nil
	}
	renewal := k.renewing.DoChan("", func() (any, error) {
		if k.held.Load() != held { // A renewal has ended since.
			return nil, nil
		}
		return k.renew()
	})
	if held != nil && now.Before(held.stale) {
		return held.Credentials, nil
	}
	select {
	case result := <-renewal:
		if held = k.held.Load(); held == nil {
			return aws.Credentials{}, fmt.Errorf("no credentials for the store: %w", result.Err)
		}
		return held.Credentials, nil
	case <-ctx.Done():
		return aws.Credentials{}, fmt.Errorf("waiting for credentials for the store: %w", context.Cause(ctx))
	}
}

func (k *Keys) renew() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), renewalPatience)
	defer cancel()
	keys, err := k.fetch(ctx)
	if err == nil {
		k.held.Store(hold(keys, k.now()))
		return nil, nil
	}
	k.alarm.Do(func() { slog.Error("cannot get credentials for the store", "error", err) })
	if held := k.held.Load(); held != nil {
		k.held.Store(&heldKeys{held.Credentials, k.now().Add(soonestRenewal), held.stale})
	}
	return nil, err
}
