package fleet

import (
	"math/rand/v2"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// Each run begins with a fleet as 0.6.0 has left it, whose file never named the key.
func TestEachDeployReadsStrictlyUnlessTheLastFileSaidOtherwise(t *testing.T) {
	for seed := range uint64(200) {
		random, f, wanted := rand.New(rand.NewPCG(seed, 0)), serving(t), true
		f.Config.StrictReads, f.LeaseReads = false, false
		for i := range f.Releases {
			f.Releases[i].Config.StrictReads = false
		}
		for range 8 {
			digest := string(rune('a' + random.IntN(26)))
			switch random.IntN(4) {
			case 0:
				line := []string{"", "strictReads: true", "strictReads: false"}[random.IntN(3)]
				before, staysDefault := f.Newest().Number, line == "" && wanted
				f, wanted = testkit.Must(f.Apply(mustParse(t, smallest+line), "id", noon)), line != "strictReads: false"
				if staysDefault {
					if f.Newest().Number != before {
						t.Fatalf("seed %d: a file that changes nothing has made a release", seed)
					}
					continue
				}
			case 1:
				f = f.Deploy(digest, "", Options{}, noon)
			case 2:
				f.Queued = &Queued{Release: Release{Digest: digest}}
				f = f.startQueued(noon)
			default: // As a rollback to the first release does.
				f.Config = f.Releases[0].Config
				f = complete(f.add(Release{Digest: f.Releases[0].Digest}, noon))
				continue
			}
			if f = complete(f); f.Newest().Config.StrictReads != wanted {
				t.Fatalf("seed %d: release %d has strictReads: %t", seed, f.Newest().Number, !wanted)
			}
		}
	}
}
