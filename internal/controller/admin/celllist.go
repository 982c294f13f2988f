package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// maxCellPage is the greatest Limit of a CellFilter.
const maxCellPage = 100_000

// askPatience ends the wait for a node that may be frozen, and whose cells may by now have another holder.
const askPatience = 3 * time.Second

// CellFilter asks for a page of a fleet's cells.
type CellFilter struct {
	Ref
	cellops.Filter
	// PastDamage asks for the cells that can be listed. Without it, damage is an error.
	PastDamage bool `json:"pastDamage,omitempty"`
}

// CellPage lists cells in order of name. It misses none that had data throughout the call, even while cells move.
type CellPage struct {
	Cells []cellops.Info `json:"cells"`
	// More means that others may follow the last of Cells, even if those are fewer than were asked for.
	More bool `json:"more,omitempty"`
	// Damaged has the ranges that are left out.
	Damaged cellops.Damaged `json:"damaged,omitempty"`
}

// Cells calls see with each page of the first f.Limit cells, or of all if that is zero.
// The calls come one at a time, each while the next page is fetched.
func (c *Client) Cells(ctx context.Context, f CellFilter, see func(CellPage) error) error {
	var seeing errgroup.Group
	for left := cmp.Or(f.Limit, math.MaxInt); ; {
		f.Limit = min(left, maxCellPage)
		page, err := ListCells.Call(ctx, c, f)
		if err := cmp.Or(seeing.Wait(), err); err != nil {
			return err
		}
		if left -= len(page.Cells); !page.More || left == 0 {
			return see(page)
		}
		seeing.Go(func() error { return see(page) })
		f.After = page.Cells[len(page.Cells)-1].Name
	}
}

// listCells asks the holders until every range is in some node's answer: the controller hears of a move after it.
func (s *server) listCells(ctx context.Context, f CellFilter) (CellPage, error) {
	if f.Limit < 1 || f.Limit > maxCellPage {
		return CellPage{}, invalid("a page has 1 to %d cells", maxCellPage)
	}
	ctx, cancel := context.WithTimeout(ctx, longPoll)
	defer cancel()
	client, err := s.nodeClient(ctx, f.Fleet)
	if err != nil {
		return CellPage{}, err
	}
	preview := strings.Contains(f.Fleet, ".")
	if preview {
		f.Limit = min(f.Limit, previewCellPage)
	}
	l := &cellListing{client: client, filter: f.Filter, preview: preview, shares: map[string]float64{}, damaged: cellops.Damaged{}}
	var unknown error
	progress, err := sweep.Run(ctx, clock.System(), sweep.Job{
		Plan: sweep.Plan{PerNode: 1}, Visit: l.ask, Skip: l.skip,
		Layout: func() (layout sweep.Layout) {
			layout, unknown = s.whereabouts(ctx, f.Fleet)
			l.noteShares(layout.Holders)
			return layout
		},
		See: func(sweep.Progress) error { return unknown },
	})
	switch {
	case err != nil && ctx.Err() != nil:
		return CellPage{}, tryAgain(cmp.Or(progress.Reason, "a node has not answered"))
	case err != nil:
		return CellPage{}, err
	case len(l.damaged) > 0 && !f.PastDamage:
		return CellPage{}, l.damaged
	}
	page := merge(l.parts, f.Limit)
	page.Damaged = l.damaged
	return page, nil
}

// whereabouts returns where a fleet's ranges are, once each has a node or is stranded.
func (s *server) whereabouts(ctx context.Context, name string) (sweep.Layout, error) {
	holders, err := s.Controller.Holders(ctx, name)
	stranded, partial := errors.AsType[cellops.Damaged](err)
	if err != nil && !partial {
		return sweep.Layout{}, err
	}
	byNode := map[lease.Node][]keyspace.Range{}
	for span, node := range holders {
		byNode[node] = append(byNode[node], span)
	}
	layout := sweep.Layout{Stranded: stranded}
	for node, ranges := range byNode {
		layout.Holders = append(layout.Holders, sweep.Holder{Node: node, Ranges: ranges})
	}
	return layout, nil
}

// cellListing gathers the nodes' parts of one page.
type cellListing struct {
	client  *rpc.Client
	filter  cellops.Filter
	preview bool

	mu sync.Mutex
	// shares has each node's share of all cells.
	shares  map[string]float64
	parts   []CellPage
	damaged cellops.Damaged
}

func (l *cellListing) noteShares(holders []sweep.Holder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.shares)
	for _, h := range holders {
		for _, span := range h.Ranges {
			l.shares[h.Name] += span.Share()
		}
	}
}

func (l *cellListing) skip(span keyspace.Range, cause string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.damaged[span] = cause
}

// filterFor asks a node for about its share of the page, which is what hashing gives it.
func (l *cellListing) filterFor(node string) cellops.Filter {
	l.mu.Lock()
	defer l.mu.Unlock()
	filter := l.filter
	filter.Limit = int(1.1*l.shares[node]*float64(filter.Limit)) + 32
	return filter
}

var errNotListed = errors.New("it no longer holds all of its cells")

// ask has a node answer for all that it holds. The order's own range is done only if it is among that.
func (l *cellListing) ask(ctx context.Context, o sweep.Order) (covered []keyspace.Range, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	filter := l.filterFor(o.Node.Name)
	listing, err := cellops.Node{Client: l.client, Addr: o.Node.Addr}.List(ctx, filter)
	if err != nil {
		return nil, sweep.Again(err)
	}
	if l.preview { // It has one range or none. Other answers would only pile up.
		if cause := listing.Damaged[keyspace.Root]; cause != "" {
			l.skip(keyspace.Root, evidence.Printable(cause, control.MaxCauseBytes))
			return []keyspace.Range{keyspace.Root}, nil
		}
		if listing.Damaged = nil; !slices.Equal(listing.Ranges, []keyspace.Range{keyspace.Root}) {
			return nil, sweep.Again(errNotListed)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.Copy(l.damaged, listing.Damaged)
	l.parts = append(l.parts, CellPage{Cells: listing.Cells, More: len(listing.Cells) >= filter.Limit})
	if covered = slices.AppendSeq(listing.Ranges, maps.Keys(listing.Damaged)); !slices.Contains(covered, o.Range) {
		return covered, sweep.Again(errNotListed)
	}
	return covered, nil
}

// merge ends the page at the first name after which some node has more to tell.
func merge(parts []CellPage, limit int) CellPage {
	page, last := CellPage{Cells: []cellops.Info{}}, ""
	for _, part := range parts {
		page.Cells = append(page.Cells, part.Cells...)
		if part.More {
			if end := part.Cells[len(part.Cells)-1].Name; !page.More || end < last {
				page.More, last = true, end
			}
		}
	}
	page.Cells = slices.DeleteFunc(page.Cells, func(c cellops.Info) bool { return page.More && c.Name > last })
	slices.SortFunc(page.Cells, func(a, b cellops.Info) int { return cmp.Compare(a.Name, b.Name) })
	page.Cells = slices.CompactFunc(page.Cells, func(a, b cellops.Info) bool { return a.Name == b.Name })
	if len(page.Cells) > limit {
		page.Cells, page.More = page.Cells[:limit], true
	}
	return page
}
