package bucket

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

func TestKeysAreRenewedWithoutHoldingUpRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const life, fetching = time.Hour, 3 * time.Second
		var fetches int
		var down error
		keys := NewKeys(func(context.Context) (aws.Credentials, error) {
			fetches++
			time.Sleep(fetching)
			return aws.Credentials{AccessKeyID: fmt.Sprint(fetches), CanExpire: true, Expires: time.Now().Add(life)}, down
		})
		use := func(pause, wantWait time.Duration, want string) {
			t.Helper()
			time.Sleep(pause)
			synctest.Wait()
			began := time.Now()
			if got, err := keys.Retrieve(t.Context()); got.AccessKeyID != want || (err == nil) != (want != "") || time.Since(began) != wantWait {
				t.Fatalf("got key %q and %v after %s, want %q after %s", got.AccessKeyID, err, time.Since(began), want, wantWait)
			}
			synctest.Wait()
		}
		down = errors.New("the provider is down")
		use(0, fetching, "")
		down = nil
		use(0, fetching, "2")
		use(latestRenewal-time.Second, 0, "2")
		use(time.Second, 0, "2")
		use(time.Second, 0, "2")
		use(fetching, 0, "3")

		down = errors.New("the provider is down")
		use(life/2, 0, "3")
		use(life, fetching, "3")
		use(0, 0, "3")
		down = nil
		use(soonestRenewal, fetching, "6")
	})
}

func TestWhenKeysAreRenewed(t *testing.T) {
	now := time.Unix(1e9, 0)
	for left, want := range map[time.Duration][2]time.Duration{
		time.Hour:       {latestRenewal, time.Hour},
		time.Minute:     {time.Minute / 2, time.Minute},
		time.Second / 2: {time.Second / 2, time.Second / 2},
		-time.Hour:      {soonestRenewal, latestRenewal},
	} {
		held := hold(aws.Credentials{CanExpire: true, Expires: now.Add(left)}, now)
		if got := [2]time.Duration{held.due.Sub(now), held.stale.Sub(now)}; got != want {
			t.Errorf("with %s left: due and stale after %v, want %v", left, got, want)
		}
	}
}

func TestACallerThatARenewalOvertakesBeginsNoOther(t *testing.T) {
	fetches := 0
	k := NewKeys(func(context.Context) (aws.Credentials, error) {
		fetches++
		return aws.Credentials{AccessKeyID: "key"}, nil
	})
	k.now = func() time.Time { // The first caller has just found no keys.
		k.now = time.Now
		_, _ = k.Retrieve(t.Context())
		return time.Now()
	}
	if keys, err := k.Retrieve(t.Context()); err != nil || keys.AccessKeyID != "key" || fetches != 1 {
		t.Errorf("got %+v and %v, in %d fetches", keys, err, fetches)
	}
}
