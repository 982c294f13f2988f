package bucket_test

import (
	"net/netip"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
)

func TestOneNameIsOnePlaceOnlyIfItMustMeanOneStore(t *testing.T) {
	place := func(host, machine, addr string) string {
		return bucket.Config{Endpoints: []string{"https://" + host}, Bucket: "cells"}.Place(machine, func(string) []netip.Addr {
			if addr == "" {
				return nil
			}
			return []netip.Addr{netip.MustParseAddr(addr)}
		})
	}
	for _, c := range []struct {
		host, first, second string
		same                bool
	}{
		{"store:7400", "10.0.0.1", "10.0.0.1", false},
		{"store:7400", "10.0.0.1", "10.0.0.2", false},
		{"store:7400", "100.64.0.1", "100.64.0.2", false},
		{"s3.us-east-1.amazonaws.com", "192.0.2.1", "198.51.100.1", true},
		{"store:7400", "192.0.2.1", "198.51.100.1", false},
		{"store:7400", "192.0.2.1", "192.0.2.1", false},
		{"store:7400", "127.0.0.1", "127.0.0.1", false},
		{"store:7400", "", "", false},
	} {
		first := place(c.host, "a", c.first)
		if same := first == place(c.host, "b", c.second); same != c.same || first != place(c.host, "a", c.first) {
			t.Errorf("two machines that find %s at %q and %q have the same place: %v", c.host, c.first, c.second, same)
		}
	}
}
