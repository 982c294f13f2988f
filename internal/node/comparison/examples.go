package comparison

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	stored "sluice.dev/sluice/internal/protocol/samples"
)

// example is what an admin is shown of a doubt. It does not change.
type example struct {
	stored.Example
	// release is the one that differed, and cells are those that the example has something of.
	release int
	cells   []string
	// trial lacks its cell, and replay its Trial.
	trial  sealed.Trial
	replay stored.Replay
}

// example describes the present sample's runs.
func (t *trio) example() *example {
	r, s, all := t.round, t.sample, t.observed
	e := &example{release: r.order.Release, cells: s.cells()}
	for _, asked := range t.answers.Exchanges() {
		e.cells = append(e.cells, asked.To)
	}
	e.Node, e.ID, e.Cell, e.Timer = r.service.kernel.Name, r.service.examples.Add(1), s.trial.Cell, s.trial.Timer
	if s.served != "" {
		e.At = s.kept
	}
	if q := s.trial.Request; request.IsClients(q) {
		e.Request = &stored.Request{Method: q.Method, URI: q.URI, Host: q.Host, Header: q.Header, Body: q.Body, Caller: s.trial.Caller.Name}
	}
	e.Old, e.New = compare.Accounts(all[0].Outcome, all[1].Outcome)
	e.trial, e.replay = s.trial, stored.Replay{Runs: all.runs(s.served), Ran: time.Now()}
	e.trial.File, e.trial.Columns, e.trial.Answers = nil, all[0].Columns, t.answers.Exchanges()
	return e
}

func (svc *Service) mountExamples(mux *http.ServeMux) {
	rpc.Handle(mux, stored.ExamplesPath, func(_ context.Context, w stored.Wanted) ([]stored.Example, error) { return svc.Examples(w), nil })
	rpc.Handle(mux, stored.ExampleCellPath, svc.ExampleCell)
}

// Examples returns one for each wanted difference that the node has seen. Samples that always differ come first.
func (svc *Service) Examples(w stored.Wanted) (found []stored.Example) {
	left, all := slices.Clone(w.Differences), svc.doubts.all()
	for _, proven := range [...]bool{true, false} {
		for _, d := range all {
			if d.proven != proven || d.example.release != w.Release {
				continue
			}
			e := d.example.Example
			left = slices.DeleteFunc(left, func(wanted compare.Difference) bool {
				shows := wanted.Route == d.route && slices.ContainsFunc(d.shown, wanted.IsAt)
				if shows {
					e.Differences = append(e.Differences, wanted)
				}
				return shows
			})
			if e.Differences != nil {
				found = append(found, e)
			}
		}
	}
	return found
}

// ExampleCell returns the cell of one.
func (svc *Service) ExampleCell(ctx context.Context, id uint64) (cell stored.ExampleCell, err error) {
	all := svc.doubts.all()
	i := slices.IndexFunc(all, func(d doubt) bool { return d.example.ID == id })
	if i < 0 {
		return cell, &rpc.Error{Status: http.StatusGone, Message: "the node no longer has that sample"}
	}
	cell.Cells = all[i].example.cells
	admits := all[i].sample.trial.Task == sealed.Admit || all[i].route == compare.AdmitRoute
	if cell.Replay, err = all[i].example.encodeReplay(admits); err != nil || admits {
		return cell, err
	}
	s, skip := svc.load(ctx, *all[i].sample, svc.largestCell())
	if skip != "" {
		return cell, &rpc.Error{Status: http.StatusGone, Message: fmt.Sprint("the sample's cell cannot be had, since ", skip)}
	}
	cell.File, cell.Later = s.trial.File, s.outdated
	return cell, nil
}

// encodeReplay takes whether it is App.Admit that has differed.
func (e *example) encodeReplay(admits bool) ([]byte, error) {
	trial, replay := e.trial, e.replay
	if admits && trial.Task != sealed.Admit {
		trial.Task, replay.Runs.Served = sealed.Admit, compare.Admitted
	}
	var event bytes.Buffer
	if err := gob.NewEncoder(&event).Encode(trial); err != nil {
		return nil, err
	}
	replay.Trial = event.Bytes()
	return replay.Encode()
}
