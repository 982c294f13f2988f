package bucket

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/rpc"
)

// Name says which store c is for, as its cluster file has it.
func (c Config) Name() string { return fmt.Sprintf("%q %q %q", c.Endpoints, c.Bucket, c.Prefix) }

// Place digests where c's store is, for a machine that resolves names with resolve. Processes with
// the same Place have the same store. Those with different ones may too, and have to prove it.
func (c Config) Place(machine string, resolve func(host string) []netip.Addr) string {
	digest := sha256.New()
	fmt.Fprint(digest, c.Name())
	for _, endpoint := range c.Endpoints {
		var addrs []netip.Addr
		var universal bool
		if u, err := url.Parse(endpoint); err == nil {
			addrs, universal = resolve(u.Hostname()), isLargeCloud(u.Hostname())
		}
		if len(addrs) == 0 {
			fmt.Fprintf(digest, " %q", machine)
		}
		for _, addr := range slices.SortedFunc(slices.Values(addrs), netip.Addr.Compare) {
			switch addr = addr.Unmap(); {
			case !addr.IsGlobalUnicast():
				fmt.Fprintf(digest, " %q", machine)
			// A large cloud changes its addresses all the time, and a bucket's name there means the same to everyone. Any other address may not.
			case !universal:
				fmt.Fprintf(digest, " %q %s", machine, addr)
			}
		}
	}
	return fmt.Sprintf("%x", digest.Sum(nil)[:16])
}

func isLargeCloud(host string) bool {
	return strings.HasSuffix(host, ".amazonaws.com") || strings.HasSuffix(host, ".blob.core.windows.net") || host == "storage.googleapis.com"
}

// Slate returns the part of b where processes prove to each other that they share it.
func Slate(b Bucket) rpc.Slate { return slate{Within(b, "proofs/")} }

type slate struct{ bucket Bucket }

func (s slate) Write(ctx context.Context, mark string) error {
	_, err := Insist(ctx, func(ctx context.Context) (string, error) { return s.bucket.Put(ctx, mark, nil, Condition{}) })
	return err
}

func (s slate) Has(ctx context.Context, mark string) (bool, error) {
	_, err := Insist(ctx, func(ctx context.Context) (Object, error) { return s.bucket.Get(ctx, mark) })
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

func (s slate) Erase(ctx context.Context, mark string) error {
	_, err := Insist(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.bucket.Delete(ctx, mark) })
	return err
}
