package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/samples"
)

// The endpoints that show the samples behind a release's differences.
const (
	Diff     Endpoint[Ref, Examples]                   = "/v1/rollout/diff"
	DiffCell Endpoint[ExampleRef, samples.ExampleCell] = "/v1/rollout/diff/cell"
)

const (
	// An answer has up to mostExamples. Nodes are asked askedTogether at a time, and each has examplePatience.
	mostExamples, askedTogether = 32, 16
	examplePatience             = 3 * time.Second
)

// Examples has the samples on which a fleet's newest release has differed.
type Examples struct {
	Release  int               `json:"release"`
	With     int               `json:"with"`
	Examples []samples.Example `json:"examples"`
	// Unshown has the differences for which no node has given one.
	Unshown []compare.Difference `json:"unshown,omitempty"`
}

// ExampleRef names one of them.
type ExampleRef struct {
	Ref
	Node    string `json:"node"`
	Example uint64 `json:"example"`
}

func (s *server) mountExamples() {
	serve(s, Diff, touches(Admin, "rollout diff"), s.examples)
	serve(s, DiffCell, touches(Admin, "rollout diff --save"), s.exampleCell)
}

func (s *server) exampleCell(ctx context.Context, e ExampleRef) (cell samples.ExampleCell, _ error) {
	f, err := s.fleetWithCells(ctx, e.Fleet)
	if err != nil {
		return cell, err
	}
	client, holders, err := s.holdersOf(ctx, e.Fleet)
	if err != nil {
		return cell, err
	}
	i := slices.IndexFunc(holders, func(n lease.Node) bool { return n.Name == e.Node })
	if i < 0 {
		return cell, &rpc.Error{Status: http.StatusGone, Message: "the sample's node has gone"}
	}
	if cell, err = samples.AskExampleCell(ctx, client, holders[i].Addr, e.Example); err != nil {
		return cell, fromNode(e.Node, err)
	}
	replay, err := samples.DecodeReplay(cell.Replay)
	if err != nil {
		return samples.ExampleCell{}, fromNode(e.Node, err)
	}
	replay.Mask(s.vault.Mask(f).Replace)
	replay.FixedTimes = f.FixedTimes
	if cell.Replay, err = replay.Encode(); err != nil {
		return samples.ExampleCell{}, err
	}
	return cell, s.recordShown(ctx, cell.Cells)
}

// holdersOf returns the nodes that have a fleet's cells, in the order of their names, and a client for them.
func (s *server) holdersOf(ctx context.Context, name string) (*rpc.Client, []lease.Node, error) {
	client, err := s.nodeClient(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	byRange, err := s.Controller.Holders(ctx, name)
	if len(byRange) == 0 {
		return nil, nil, cmp.Or(err, tryAgain("no node holds cells"))
	}
	holders := slices.SortedFunc(maps.Values(byRange), func(a, b lease.Node) int { return cmp.Compare(a.Name, b.Name) })
	return client, slices.CompactFunc(holders, func(a, b lease.Node) bool { return a.Name == b.Name }), nil
}

func (s *server) examples(ctx context.Context, ref Ref) (found Examples, _ error) {
	f, err := s.fleetWithCells(ctx, ref.Fleet)
	if err != nil {
		return found, err
	}
	r := f.Progress.Rollout
	if r.Comparison == nil || r.Release != f.Newest().Number {
		return found, &rpc.Error{Status: http.StatusConflict, Message: fmt.Sprintf("release %d has not been compared", f.Newest().Number)}
	}
	found = Examples{Release: r.Release, With: r.Comparison.With, Examples: []samples.Example{}}
	found.Unshown = slices.DeleteFunc(slices.Clone(r.Comparison.Differences), func(d compare.Difference) bool { return d.Path == "" })
	if len(found.Unshown) == 0 {
		return found, nil
	}
	client, holders, err := s.holdersOf(ctx, ref.Fleet)
	if err != nil {
		return found, err
	}
	for some := range slices.Chunk(holders, askedTogether) {
		if len(found.Unshown) > 0 && len(found.Examples) < mostExamples {
			for _, e := range askExamples(ctx, client, some, samples.Wanted{Release: r.Release, Differences: found.Unshown}) {
				found.add(e, s.vault, f)
			}
		}
	}
	var cells []string
	for _, e := range found.Examples {
		cells = append(cells, e.Cell)
	}
	return found, s.recordShown(ctx, cells)
}

// recordShown repeats the call's deed for each cell whose data its answer has. The call itself could name none.
func (s *server) recordShown(ctx context.Context, cells []string) error {
	whole := deedOf(ctx)
	var saves errgroup.Group
	saves.SetLimit(mostExamples)
	for _, cell := range slices.Compact(slices.Sorted(slices.Values(cells))) {
		e := whole.event
		if e.Kind, e.Cell = "cell", cell; e.Call != "" {
			e.Call += "/" + audit.HashOf(cell)
		}
		saves.Go(func() error { return s.saveEvent(ctx, whole.fleet, e, recordPatience) })
	}
	return saves.Wait()
}

// askExamples leaves out the nodes that give no answer.
func askExamples(ctx context.Context, client *rpc.Client, nodes []lease.Node, wanted samples.Wanted) []samples.Example {
	ctx, cancel := context.WithTimeout(ctx, examplePatience)
	defer cancel()
	answers := make([][]samples.Example, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { answers[i], _ = samples.AskExamples(ctx, client, n.Addr, wanted) })
	}
	calls.Wait()
	return slices.Concat(answers...)
}

// add takes an example if it shows something new, and hides the fleet's secrets in its results.
func (all *Examples) add(e samples.Example, vault fleet.Vault, f fleet.Fleet) {
	e.Differences = slices.DeleteFunc(e.Differences, func(d compare.Difference) bool { return !slices.Contains(all.Unshown, d) })
	if len(e.Differences) == 0 || len(all.Examples) == mostExamples {
		return
	}
	mask := vault.Mask(f)
	for _, lines := range [...][]compare.Line{e.Old.Lines, e.New.Lines} {
		for i := range lines {
			lines[i].Text = mask.Replace(lines[i].Text)
		}
	}
	all.Examples = append(all.Examples, e)
	all.Unshown = slices.DeleteFunc(all.Unshown, func(d compare.Difference) bool { return slices.Contains(e.Differences, d) })
}
