package disk

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"os"
	"time"
)

const (
	// reserveBytes of the disk are kept for the index, which cannot survive running out.
	reserveBytes = 256 << 20
	// unmeasured stands for the space on a disk that has not told it.
	unmeasured  = math.MaxInt64
	spacePeriod = 100 * time.Millisecond
	// The index is compacted once it is this much over twice its live size.
	slackBytes = 32 << 20
	tidyPeriod = time.Second
)

func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		do()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// FreeBytes is the space left on the disk. Under the reserve, new bodies are refused, and reads and deletions go on.
func (s *Store) FreeBytes() uint64 { return s.free.Load() }

func (s *Store) measureSpace() {
	free := uint64(unmeasured)
	if usage, err := s.fs.GetDiskUsage(s.bodies); err == nil {
		free = usage.AvailBytes
	}
	if s.free.Swap(free) >= reserveBytes && free < reserveBytes {
		s.log.Error("the store's disk is full: refusing writes", "free", free)
	}
}

// tidy gives back the space that a crash left behind, and that Pebble would keep until more is written.
func (s *Store) tidy(ctx context.Context) {
	s.warn(s.sweep(ctx))
	every(ctx, tidyPeriod, func() {
		if s.bloated() {
			s.warn(s.db.Compact(ctx, wholeIndex.Start, wholeIndex.End, false))
		}
	})
}

// bloated reports whether the index takes far more room than all that is live.
func (s *Store) bloated() bool {
	used, err := s.db.EstimateDiskUsage(wholeIndex.Start, wholeIndex.End)
	s.warn(err)
	return int64(used) > 2*s.Summary().IndexBytes+slackBytes
}

// sweep removes the files of earlier lives that the index does not name.
func (s *Store) sweep(ctx context.Context) error {
	names, err := s.fs.List(s.bodies)
	for _, name := range names {
		id, notOurs := hex.DecodeString(name)
		if notOurs != nil || len(id) != len(bodyID{}) || binary.BigEndian.Uint64(id) == s.life || ctx.Err() != nil {
			continue
		}
		if _, err := s.fetchBody(indexKey(fileSpace, id)); errors.Is(err, os.ErrNotExist) && s.settle("") == nil {
			s.removeFile(bodyID(id))
		}
	}
	return err
}

func (s *Store) removeFile(id bodyID) {
	if err := s.fs.Remove(s.pathOf(id)); !errors.Is(err, os.ErrNotExist) {
		s.warn(err)
	}
}

func (s *Store) warn(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		s.log.Warn("cannot reclaim space", "error", err)
	}
}
