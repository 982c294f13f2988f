package store

import (
	"math"
	"testing"
	"time"
)

func TestS3LatenciesFitThePublishedOnes(t *testing.T) {
	for _, c := range []struct {
		op        Op
		bytes     int64
		mean, p99 float64
	}{
		{Put, 4e3, 31, 102}, {Put, 128e3, 53, 199}, {Put, 512e3, 83, 233}, {Get, 4e3, 19, 42},
		// The rest are the model's own.
		{Put, 0, 31, 102}, {Put, 66e3, 42, 150.5}, {Put, 320e3, 68, 216}, {Put, 85e6 + 512e3, 1083, 1233},
		{Delete, 0, 31, 102}, {List, 0, 19, 42}, {Head, 0, 19, 42}, {Get, 85e6 + 4e3, 1019, 1042},
	} {
		const draws = 100_000
		at := func(quantile float64) float64 { return s3LatencyAt(c.op, c.bytes, quantile).Seconds() * 1e3 }
		mean := 0.0
		for i := range draws {
			mean += at((float64(i)+0.5)/draws) / draws
		}
		t.Logf("%s of %d: least %.1f, p50 %.1f, mean %.2f, p99 %.2f, p99.9 %.0f, p99.99 %.0f", c.op, c.bytes, at(0), at(0.5), mean, at(0.99), at(0.999), at(0.9999))
		if !(math.Abs(mean-c.mean) < 0.1 && math.Abs(at(0.99)-c.p99) < 0.1 && at(0) > 9 && at(math.Nextafter(1, 0)) > c.p99) {
			t.Errorf("%s of %d bytes: want a mean of %v ms and a p99 of %v", c.op, c.bytes, c.mean, c.p99)
		}
	}
}

func TestTheBucketTakesItsShareOfS3sRates(t *testing.T) {
	for _, c := range []struct {
		op               Op
		share            float64
		processes, batch int
		rate             int
	}{
		{Put, 0, 0, 1, 3500}, {Put, 0, 1, 1, 3500}, {Put, 0, 4, 1, 875}, {Delete, 0, 1, 1000, 3500}, {Delete, 0, 4, 1000, 875},
		{Get, 0, 1, 1, 5500}, {Head, 0, 4, 1, 1375}, {List, 0, 4, 1, 5500}, {Put, 0.1, 1, 1, 350}, {Get, 0.1, 2, 1, 275},
	} {
		limits, now, taken, other := newLimits(c.share, c.processes), time.Unix(1, 0), 0, Put
		if c.op.writes() {
			other = Get
		}
		const seconds = 10
		for range seconds * 1000 {
			now = now.Add(time.Millisecond)
			for limits.admit(now, c.op, c.batch) {
				taken += c.batch
			}
		}
		if !limits.admit(now, other, 1) {
			t.Errorf("%+v: a %s was refused", c, other)
		}
		// The further second is the one that a rested bucket may take at once.
		if want := (seconds + 1) * c.rate; taken < want-10 || taken > want+c.batch {
			t.Errorf("%+v: took %d, want %d", c, taken, want)
		}
	}
}
