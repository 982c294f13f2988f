package sim

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// smallObjects is the client's limit of 5 GiB, scaled down.
type smallObjects struct {
	bucket.Bucket
	most int
}

func (b smallObjects) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if len(data) > b.most {
		return "", fmt.Errorf("%w: %s is too large", bucket.ErrRefused, key)
	}
	return b.Bucket.Put(ctx, key, data, when)
}

func TestARangeThatIsTooLargeToMergeDoesNotStopOtherRangesCompactions(t *testing.T) {
	for _, most := range []int{1 << 20, 150_000} {
		t.Run(fmt.Sprint(most), func(t *testing.T) {
			var log strings.Builder
			playTuned(t, func(s *simulation) {
				s.log = slog.New(slog.NewTextHandler(&log, nil))
				s.queue.Bucket = smallObjects{s.queue.Bucket, most}
				s.tuning.PartBytes, s.tuning.SweepGrace = 50_000, 15*time.Second
			}, func(s *script) {
				s.split(s.a, 0)
				var large, small []string
				for _, cell := range cellNames(20) {
					if keyspace.At(keyspace.HashOf(cell), 1) == keyspace.Root.Halves()[0] {
						large = append(large, cell)
					} else {
						small = append(small, cell)
					}
				}
				noise := make([]byte, 100_000)
				for i, cell := range large[:3] {
					_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
					s.say(s.a, cell, string(noise))
					s.Run(15 * time.Second)
				}
				for i := range 60 {
					s.say(s.a, small[0], fmt.Sprint("text ", i))
					s.Run(10 * time.Second)
				}
				if packs := len(s.leases(0)[1].Packs); packs > 12 {
					t.Errorf("the small range has %d packs after ten minutes", packs)
				}
				if said := strings.Contains(log.String(), "is too large"); said != (most < 3*len(noise)) {
					t.Errorf("the node's log is:\n%s", &log)
				}

				// The controller splits a range of that size. The parts can then be merged.
				const depth = 6
				for d := 1; d < depth; d++ {
					s.split(s.a, d)
				}
				s.Run(time.Minute)
				for _, l := range s.leases(0) {
					if len(l.Packs) > 0 && l.Packs[0].Range != l.Range {
						t.Errorf("range %s still has the packs from before its split", l.Range)
					}
				}
			})
		})
	}
}

// Nothing splits the range, as nothing does a preview's.
func TestARangeThatIsTooLargeForOneObjectIsMergedIntoSeveral(t *testing.T) {
	const cells, cellBytes, objectBytes = 12, 30_000, 100_000
	for name, disk := range map[string]int64{"on the disk": 1 << 30, "without it": 1} {
		t.Run(name, func(t *testing.T) {
			playTuned(t, func(s *simulation) {
				s.queue.Bucket = smallObjects{s.queue.Bucket, objectBytes}
				s.tuning.MergedBytes, s.tuning.PartBytes, s.tuning.DiskBytes = objectBytes*4/5, objectBytes/4, disk
				s.tuning.ExpiryLag = time.Minute
			}, func(s *script) {
				s.keepFor(s.a, 5*time.Minute)
				files, then := map[string][]byte{}, cellops.Point{}
				for i := range 2 * cells {
					cell := fmt.Sprint("cell", i%cells)
					files[cell], _ = randomFile(byte(i), cellBytes)
					if at := s.say(s.a, cell, string(files[cell])); i == 0 {
						then = at
					}
					s.Run(7 * time.Second)
				}
				first, _ := randomFile(0, cellBytes)
				s.expectPast(s.a, "cell0", then, string(first))

				// Once its history has expired, the range has only its cells' bytes, and is left alone.
				s.Run(7 * time.Minute)
				packs, uploads := s.leases(0)[0].Packs, s.count(s.a, "PUT", "packs/")
				if s.Run(time.Minute); len(packs) != cells/2 || s.count(s.a, "PUT", "packs/") != uploads {
					t.Errorf("the range has %d packs, and %d more were written at rest", len(packs), s.count(s.a, "PUT", "packs/")-uploads)
				}
				s.expectRecovered("cell0", files["cell0"])
				for i := 1; i < cells; i++ {
					s.expectFile(s.b, fmt.Sprint("cell", i), files[fmt.Sprint("cell", i)])
				}
			})
		})
	}
}
