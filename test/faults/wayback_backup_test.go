//go:build linux

package faults

import (
	"context"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/backup"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/test/faults/bank"
)

// stall stops a backup once it has read half of the key space, as a slow link may.
type stall struct {
	// read is that share so far, in millionths.
	read           atomic.Int64
	halfWay, goOn  context.Context
	reach, release context.CancelFunc
}

func newStall(ctx context.Context) *stall {
	s := new(stall)
	s.halfWay, s.reach = context.WithCancel(ctx)
	s.goOn, s.release = context.WithCancel(ctx)
	return s
}

type stalledSource struct {
	admin.Transfer
	*stall
}

func (s stalledSource) Read(ctx context.Context, q cellops.RangeQuery, see func(io.Reader) error) error {
	if s.read.Add(int64(1e6*q.Range.Share())) > 1e6/2 {
		s.reach()
		<-s.goOn.Done()
	}
	return s.Transfer.Read(ctx, q, see)
}

// stalledBackup does what `backup create` does, again and again until that succeeds or ctx ends.
func (r round) stalledBackup(ctx context.Context, folder string, s *stall) error {
	_, err := rig.Poll(ctx, func() (backup.Created, error) {
		layout, err := admin.GetLayout.Call(ctx, r.Admin, admin.Ref{Fleet: notes})
		if err != nil {
			return backup.Created{}, err
		}
		source := stalledSource{r.Admin.Transfer(notes, layout.ID), s}
		return backup.Archive{Medium: backup.Folder(folder)}.Create(ctx, notes, layout, source, func(float64) {})
	}, func(made backup.Created) bool { return made.Cut && len(made.Unread)+len(made.UnreadRanges) == 0 })
	return err
}

// backupBesideARestore has a fleet go back while a backup is half made. The backup must have all cells from before that, or all from after.
// The savers have no mail, so nothing but the restore itself can make the backup read them again.
func (r round) backupBesideARestore() bank.Books {
	traders, savers := r.open("trader", 10), r.open("saver", 30)
	cells, folder := slices.Concat(traders, savers), filepath.Join(r.t.TempDir(), "backups")
	var at time.Time
	r.trading(traders, func() {
		var point string
		at, point = atNextSecond()
		r.writeTo(savers...)

		ctx, cancel := context.WithCancel(r.t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		s, made := newStall(ctx), make(chan error, 1)
		work.Go(func() { made <- r.stalledBackup(ctx, folder, s) })
		select {
		case <-s.halfWay.Done():
		case <-r.Context().Done():
			r.t.Fatal("the backup does not begin")
		}
		if delay := upTo(r.random, 3*time.Second); r.random.IntN(2) == 0 {
			logf(r.t, "  the backup goes on after %v, whatever the restore is doing", delay)
			work.Go(func() {
				_ = clock.Sleep(ctx, clock.System(), delay) // The round has ended.
				s.release()
			})
		}
		r.restore(fleetRestore(point)...)
		s.release()
		select {
		case err := <-made:
			r.Must(err)
		case <-r.Context().Done():
			r.t.Fatal("the backup does not end")
		}
	})
	books := r.settled("in the original", r.teller, cells, nil)

	copied := r.drill(folder, cells)
	later := func(w acknowledged) bool { return w.began.After(at) && slices.Contains(savers, w.cell) }
	earlier := func(w acknowledged) bool { return w.ended.Before(at) }
	if slices.ContainsFunc(r.written(), func(w acknowledged) bool { return later(w) && !copied.Has(w.cell, w.id) }) {
		r.wantWrites("in a backup that has some cells from after the restore", copied, earlier, later)
	} else {
		r.wantWrites("in a backup from before the restore", copied, earlier, none)
	}
	return books
}
