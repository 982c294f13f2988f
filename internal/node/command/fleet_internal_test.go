package command

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"sluice.dev/sluice/internal/store"
)

// backfill is a model of a migration job at full size: 180 nodes that each have 117 MB of pages to change, on one store.
type backfill struct {
	latency store.Faults
	// capacity is in bytes of changed pages a second. Most of the store's work for them comes some seconds after their commits.
	capacity float64
}

const backfillNodes, backfillNodeBytes = 180, 117_000_000

// run returns when the last node finishes, and the most of its capacity that the store was asked for.
func (b backfill) run() (took time.Duration, peak float64) {
	const budget, tick, lag = 250_000_000 / backfillNodes, 10 * time.Millisecond, 5 * time.Second
	type node struct {
		share       storeShare
		rounds      int
		rested, due time.Duration
	}
	var fleet [backfillNodes]node
	for i := range fleet {
		fleet[i] = node{share: storeShare{part: firstPart}, rounds: backfillNodeBytes / roundBytes, due: time.Duration(i) * tick}
	}
	random, use := rand.New(rand.NewPCG(1, 2)), 0.0
	for left := backfillNodes; left > 0 && took < time.Hour; took += tick {
		var written float64
		for i := range fleet {
			n := &fleet[i]
			if n.rounds == 0 || n.due > took {
				continue
			}
			// A queue's waits grow without bound as its use nears 1. A round often waits for an append that is under way, and then for its own.
			appends := b.latency.LatencyOf(store.Put, roundBytes, random.Float64()).Seconds() * (1 + random.Float64())
			round := paceRound{rested: n.rested, work: 10 * time.Millisecond, bytes: roundBytes}
			round.saving = time.Duration(appends / max(1-math.Pow(use, 4), 0.02) * float64(time.Second))
			n.share = n.share.after(round)
			n.rested = round.rest(n.share.of(budget))
			n.due += round.work + round.saving + n.rested
			if written, n.rounds = written+roundBytes, n.rounds-1; n.rounds == 0 {
				left--
			}
		}
		use += (written/tick.Seconds()/b.capacity - use) * tick.Seconds() / lag.Seconds()
		peak = max(peak, use)
	}
	return took, peak
}

func TestAFleetsMigrationIsSlowedByStrainAndNotByATail(t *testing.T) {
	t.Parallel()
	stores := map[string]store.Faults{
		"fast": {Latency: 20 * time.Millisecond}, "slow": {Latency: 100 * time.Millisecond, LongTail: true}, "S3-like": {S3Like: true},
	}
	for name, latency := range stores {
		for _, capacity := range []float64{math.Inf(1), 200e6, 100e6} {
			// The job has its three minutes, or else uses two fifths of a store that bounds it. A node rests after many of the slow store's appends.
			most := max(3*time.Minute, time.Duration(backfillNodes*backfillNodeBytes/(0.4*capacity)*float64(time.Second)))
			if latency.LongTail {
				most = max(most, 5*time.Minute)
			}
			took, peak := backfill{latency, capacity}.run()
			t.Logf("%s store that bears %v MB/s: %v, at up to %.2f of that", name, capacity/1e6, took.Round(time.Second), peak)
			if took > most || peak > 0.95 {
				t.Errorf("that is over %v, or 0.95", most)
			}
		}
	}
}
