package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A range with a cell that could not be read is asked for so many times, in case its node was only busy.
const (
	readTries = 3
	readPause = time.Second
)

// Source is the cluster's end of a backup, as an admin.Transfer is.
type Source interface {
	Read(ctx context.Context, q cellops.RangeQuery, see func(io.Reader) error) error
	SurveyMail(ctx context.Context, ranges cellops.MailSurvey) (admin.MailSurveyed, error)
	PauseMail(ctx context.Context, over bool) error
	Layout(ctx context.Context) (admin.Layout, error)
	RestoreMark(ctx context.Context) (fleet.RestoreMark, error)
	Receipts(ctx context.Context) ([]byte, error)
}

// Progress is told, from several goroutines, of each further share of the key space that is done.
type Progress func(share float64)

// Created is a new backup, and what it took.
type Created struct {
	Backup
	ChangedCells int
	NewBytes     int64
	// MailPaused is how long no letter was delivered.
	MailPaused time.Duration
}

type creator struct {
	Archive
	fleet    Source
	last     Backup
	progress Progress
	// outdated has the parts that were read before a restore, while all are read again.
	outdated map[keyspace.Range]part

	// mu is needed while ranges are being read.
	mu sync.Mutex
	Created
	parts map[keyspace.Range]part
}

// part is what the archive has of one range so far. Its cells' entries stay there, since all of a fleet's may not fit in memory.
type part struct {
	index cellops.Sum
	// cells has the hash of each one's name.
	cells []keyspace.Hash
	bytes int64
	// changed has the hashes of the cells that differ from the last backup's.
	changed map[keyspace.Hash]bool
	// stamped has each copy's cellops.Parcel.Stamped.
	stamped map[keyspace.Hash]int64
	// mail sums up that of each copy that has any.
	mail   map[string]cellops.MailPrint
	unread map[string]string
}

// Create backs up a fleet. It takes from the last backup what has not changed and is still sound, having read that to be sure.
func (a Archive) Create(ctx context.Context, name string, layout admin.Layout, f Source, progress Progress) (Created, error) {
	last, err := a.Open(ctx, "")
	if err != nil && !errors.Is(err, ErrNone) && !errors.Is(err, ErrDamaged) {
		return Created{}, err
	}
	if err := a.claim(ctx, owner{name, layout.Lineage()}, layout.Created, last); err != nil {
		return Created{}, err
	}
	c := &creator{Archive: a, fleet: f, last: last, progress: progress}
	c.Backup = Backup{
		Format: format, Fleet: name, FleetID: layout.Lineage(), Began: time.Now().Truncate(time.Millisecond), Since: layout.At,
		Unread: map[string]string{}, Indexes: map[keyspace.Range]cellops.Sum{}, FixedTimes: layout.FixedTimes,
	}
	if !c.Began.After(last.Began) { // Whatever the clocks say, it is the newest.
		c.Began = last.Began.Add(time.Millisecond)
	}
	if err := c.copyReceipts(ctx); err != nil {
		return Created{}, err
	}
	if err := c.copyBetweenRestores(ctx, layout); err != nil {
		return Created{}, err
	}
	c.addUp()
	// A rollout may have migrated some cells before they were read.
	after, err := f.Layout(ctx)
	if err != nil {
		return Created{}, err
	}
	c.Migrations = after.Migrations
	return c.Created, a.save(ctx, c.Backup)
}

// copyAll reads every range. Only the first call reports progress.
func (c *creator) copyAll(ctx context.Context, layout admin.Layout) error {
	c.outdated, c.parts, c.UnreadRanges = c.parts, map[keyspace.Range]part{}, map[keyspace.Range]string{}
	_, err := sweep.Run(ctx, clock.System(), sweep.Job{
		Plan: sweep.Plan{PerNode: 1, AtOnce: parallel}, Layout: layout.ForSweep,
		Visit: func(ctx context.Context, o sweep.Order) ([]keyspace.Range, error) {
			err := c.copyRange(ctx, o.Range)
			if err == nil {
				c.progress(o.Range.Share())
			}
			return nil, err
		},
		Skip: func(span keyspace.Range, cause string) {
			c.noteUnread(span, cause)
			c.progress(span.Share())
		},
	})
	c.outdated, c.progress = nil, func(float64) {}
	return err
}

func (c *creator) addUp() {
	for span, p := range c.parts {
		c.Indexes[span] = p.index
		c.Cells, c.Bytes, c.ChangedCells = c.Cells+len(p.cells), c.Bytes+p.bytes, c.ChangedCells+len(p.changed)
		c.HasMail = c.HasMail || len(p.mail) > 0
		maps.Copy(c.Unread, p.unread)
	}
	c.Cut = c.Uncut == ""
}

func canSplit(err error, span keyspace.Range) bool {
	return errors.Is(err, sweep.ErrSplit) && span.Depth() < keyspace.MaxDepth
}

func (c *creator) noteUnread(span keyspace.Range, cause string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.UnreadRanges[span] = cause
	delete(c.parts, span)
}

func (c *creator) copyRange(ctx context.Context, span keyspace.Range) error {
	kept, changed, err := c.known(ctx, span)
	if err != nil {
		return err
	}
	got, err := c.read(ctx, cellops.RangeQuery{Range: span}, kept)
	if err != nil {
		return err
	}
	return c.keep(ctx, span, part{changed: changed, stamped: map[keyspace.Hash]int64{}, mail: map[string]cellops.MailPrint{}, unread: map[string]string{}}, nil, got)
}

// known returns the copies of a range's cells that the archive has, and which of them differ from the last backup's.
func (c *creator) known(ctx context.Context, span keyspace.Range) (kept map[string]entry, changed map[keyspace.Hash]bool, err error) {
	changed = map[keyspace.Hash]bool{}
	_, p, found := keyspace.Lookup(c.outdated, span.First(), span.Depth())
	if !found {
		kept, err = c.sound(ctx, span)
		return kept, changed, err
	}
	entries, err := c.index(ctx, p.index)
	entries = slices.DeleteFunc(entries, func(e entry) bool { return !span.Contains(keyspace.HashOf(e.Cell)) })
	maps.Copy(changed, p.changed)
	maps.DeleteFunc(changed, func(hash keyspace.Hash, _ bool) bool { return !span.Contains(hash) })
	return byCell(entries), changed, err
}

// selection picks cells by name, and copied ones by the hashes of their names too.
type selection struct {
	names  []string
	hashes []keyspace.Hash
}

// in returns the names of those that are in a range, given its entries.
func (s selection) in(span keyspace.Range, entries []entry) []string {
	names := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return !span.Contains(keyspace.HashOf(name)) })
	for _, e := range entries {
		if slices.Contains(s.hashes, keyspace.HashOf(e.Cell)) {
			names = append(names, e.Cell)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// copyAgain replaces the copies of some cells of a part with newer ones. It drops those of cells that no longer exist.
func (c *creator) copyAgain(ctx context.Context, span keyspace.Range, cells selection) error {
	p := c.part(span)
	entries, err := c.index(ctx, p.index)
	names := cells.in(span, entries)
	if err != nil || len(names) == 0 {
		return err
	}
	others, replaced := byCell(entries), map[string]entry{}
	for _, name := range names {
		if e, found := others[name]; found {
			replaced[name] = e
		}
		delete(others, name)
	}
	got, err := c.read(ctx, cellops.RangeQuery{Range: span, Only: names}, replaced)
	if canSplit(err, span) {
		if err := c.split(ctx, span); err != nil {
			return err
		}
		return errors.Join(c.copyAgain(ctx, span.Halves()[0], cells), c.copyAgain(ctx, span.Halves()[1], cells))
	} else if err != nil {
		return err
	}
	for _, name := range names {
		delete(p.mail, name)
	}
	return c.keep(ctx, span, p, others, got)
}

func byCell(entries []entry) map[string]entry {
	named := make(map[string]entry, len(entries))
	for _, e := range entries {
		named[e.Cell] = e
	}
	return named
}

func (c *creator) part(span keyspace.Range) part {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.parts[span]
}

// read saves the cells that a query asks for. It takes from kept what has not changed.
func (c *creator) read(ctx context.Context, query cellops.RangeQuery, kept map[string]entry) (got *intake, _ error) {
	query.Known, query.KnowsWaiting = map[string]cellops.Known{}, true
	for name, e := range kept {
		known := cellops.Known{Print: e.Print}
		for _, piece := range e.Chunks {
			known.Chunks = append(known.Chunks, piece.Sum)
		}
		query.Known[name] = known
	}
	for try := 1; ; try++ {
		err := c.fleet.Read(ctx, query, func(parcels io.Reader) error {
			got = &intake{Archive: c.Archive, kept: kept, stamped: map[keyspace.Hash]int64{}, mail: map[string]cellops.MailPrint{}, unread: map[string]string{}}
			return got.readAll(ctx, parcels)
		})
		if err != nil || len(got.unread) == 0 && got.damage == "" || try == readTries {
			return got, err
		}
		if err := clock.Sleep(ctx, clock.System(), readPause); err != nil {
			return nil, err
		}
	}
}

// keep adds what has been read to a part. others has the entries of its cells that were not asked for.
func (c *creator) keep(ctx context.Context, span keyspace.Range, p part, others map[string]entry, got *intake) error {
	if got.damage != "" {
		c.noteUnread(span, string(got.damage))
		return nil
	}
	entries := byCell(got.entries)
	for name, e := range entries {
		if e.Print != got.kept[name].Print && !e.isDeleted() {
			p.changed[keyspace.HashOf(name)] = true
		}
	}
	for name, e := range others {
		if _, newer := entries[name]; !newer {
			entries[name] = e
		}
	}
	maps.Copy(p.stamped, got.stamped)
	maps.Copy(p.mail, got.mail)
	maps.Copy(p.unread, got.unread)
	return c.savePart(ctx, span, p, slices.Collect(maps.Values(entries)), got.saved)
}

// savePart saves the index of a part, whose blobs have added so many bytes to the archive.
func (c *creator) savePart(ctx context.Context, span keyspace.Range, p part, entries []entry, added int64) error {
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.Cell, b.Cell) })
	data := encodeIndex(entries)
	index, err := c.put(ctx, dataKey, data)
	if err != nil {
		return err
	}
	if index != c.last.Indexes[span] && index != p.index {
		added += int64(len(data))
	}
	p.index, p.cells, p.bytes = index, nil, 0
	for _, e := range entries {
		if !e.isDeleted() {
			p.cells, p.bytes = append(p.cells, keyspace.HashOf(e.Cell)), p.bytes+e.Bytes
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts[span], c.NewBytes = p, c.NewBytes+added
	return nil
}

// split replaces a part with its halves.
func (c *creator) split(ctx context.Context, span keyspace.Range) error {
	if span.Depth() == keyspace.MaxDepth {
		return fmt.Errorf("no node holds range %s", span)
	}
	whole := c.part(span)
	entries, err := c.index(ctx, whole.index)
	if err != nil {
		return err
	}
	for _, half := range span.Halves() {
		outside := func(name string) bool { return !half.Contains(keyspace.HashOf(name)) }
		p := part{changed: maps.Clone(whole.changed), stamped: maps.Clone(whole.stamped), mail: maps.Clone(whole.mail), unread: maps.Clone(whole.unread)}
		maps.DeleteFunc(p.changed, func(hash keyspace.Hash, _ bool) bool { return !half.Contains(hash) })
		maps.DeleteFunc(p.stamped, func(hash keyspace.Hash, _ int64) bool { return !half.Contains(hash) })
		maps.DeleteFunc(p.mail, func(name string, _ cellops.MailPrint) bool { return outside(name) })
		maps.DeleteFunc(p.unread, func(name, _ string) bool { return outside(name) })
		if err := c.savePart(ctx, half, p, slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return outside(e.Cell) }), 0); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.parts, span)
	return nil
}

// sound returns those cells of a range that the last backup has, and that can still be read from it.
func (c *creator) sound(ctx context.Context, span keyspace.Range) (map[string]entry, error) {
	_, index, found := keyspace.Lookup(c.last.Indexes, span.First(), span.Depth())
	if !found {
		return nil, nil
	}
	entries, err := c.index(ctx, index)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	kept, checked := map[string]entry{}, blobChecks{}
	for _, e := range entries {
		if !span.Contains(keyspace.HashOf(e.Cell)) {
			continue
		}
		if err := checked.of(ctx, c.Archive, e); err == nil {
			kept[e.Cell] = e
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return kept, nil
}
