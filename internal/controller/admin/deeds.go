package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// callParameter, in a URL, is random and the same in each attempt at a call, so that the events tell of it once.
const callParameter = "call"

type callKey struct{}

const (
	recordPatience = 10 * time.Second
	copyPatience   = 2 * time.Second
)

var errUnrecorded = tryAgain("the store has not saved who made this call")

func newCall(path string) string { return path + "?" + callParameter + "=" + rand.Text()[:12] }

// cellNamer is the input of a call about one cell.
type cellNamer interface{ cellName() string }

func (c CellRef) cellName() string { return c.Cell }

// detailer is an input that has more to say in the events than its route's deed. Viewers read that: it must hold no secret and no cell's data.
type detailer interface{ detail() string }

func (c Change[T]) detail() string {
	var words []string
	switch with := any(c.With).(type) {
	case fleet.Edit:
		if len(with.Set) > 0 {
			words = append([]string{"set"}, slices.Sorted(maps.Keys(with.Set))...)
		}
		if len(with.Unset) > 0 {
			words = append(append(words, "unset"), with.Unset...)
		}
	case Program:
		if with.AcceptReport != "" {
			words = []string{fmt.Sprintf("--accept-report %.64s", with.AcceptReport)}
		}
		if with.Queue {
			words = append(words, "--queue")
		}
		if names := with.Names(); len(names) > 0 {
			words = append(append(words, "set"), names...)
		}
	case fleet.Freeze:
		words = freezeDetail(with)
	case fleet.Hold:
		words = []string{fmt.Sprintf("%.64s --until %s", with.Group, with.Until.UTC().Format(time.RFC3339))}
	case fleet.Token:
		words = []string{with.Name}
	case string:
		words = []string{with}
	}
	if c.Secrets {
		words = append(words, "--secrets")
	}
	if c.On != "" {
		words = append(words, "--on", string(c.On))
	}
	if c.Urgent {
		words = append(words, "--urgent")
	}
	if c.Force {
		words = append(words, "--force")
	}
	for _, route := range c.Accept {
		words = append(words, fmt.Sprintf("--accept %q", route))
	}
	for _, path := range c.AcceptPaths {
		words = append(words, fmt.Sprintf("--accept-path %q", path))
	}
	return strings.Join(words, " ")
}

func (o DrainOrder) detail() string {
	if o.Drained {
		return "drain " + o.Host
	}
	return "undrain " + o.Host
}

// deed is a call as the events tell of it. Whatever the call changes, its event is in the store no later than the change:
// it goes into the same swap as a fleet's record, and is saved before a change to anything else.
type deed struct {
	// fleet is empty for the cluster's events.
	fleet string
	event fleet.Event
	// changes is set by a call that applies a fleet file.
	changes []string
	// settled says that nothing is left to be saved.
	settled bool
}

type deedKey struct{}

// deedOf returns the deed of the call under way. For a call that has none, it is settled.
func deedOf(ctx context.Context) *deed {
	if d, ok := ctx.Value(deedKey{}).(*deed); ok {
		return d
	}
	return &deed{settled: true}
}

// newDeed takes the name of the command that makes a call, and the call's input.
func newDeed(ctx context.Context, fleetName, command string, in any) (*deed, error) {
	call, _ := ctx.Value(callKey{}).(string)
	e := fleet.Event{Kind: "order", By: callerOf(ctx).String(), Call: fmt.Sprintf("%.*s", maxRequestBytes, call)}
	if more, ok := in.(detailer); ok {
		command = strings.TrimSpace(command + " " + clip(more.detail()))
	}
	if cell, ok := in.(cellNamer); ok {
		// A call may cover a whole fleet, and then names no cell.
		e.Kind, e.Cell = "cell", cell.cellName()
		if err := keyspace.CheckName(e.Cell); e.Cell != "" && err != nil {
			return nil, invalid("%v", err)
		}
	}
	if purge, ok := in.(CellPurge); ok {
		e.CellHash = audit.HashOf(purge.Cell)
	}
	e.Message = e.By + ": " + command
	return &deed{fleet: fleetName, event: e}, nil
}

// eventFor returns the deed's event, with the release that it made.
func (d *deed) eventFor(receipt fleet.Receipt) fleet.Event {
	e := d.event
	if len(receipt.Changes) > 0 {
		e.Message = fmt.Sprintf("%s (%s)", e.Message, strings.Join(receipt.Changes, ", "))
	}
	if receipt.Release != 0 {
		e.Release, e.Message = receipt.Release, fmt.Sprintf("%s, which made release %d", e.Message, receipt.Release)
	}
	return e
}

// eventIn is eventFor the receipt that is to hold it.
func (d *deed) eventIn(receipt fleet.Receipt, now time.Time) fleet.Event {
	e := d.eventFor(receipt)
	e.Call, e.Time = receipt.Request, now
	return e
}

// record saves a deed, unless it is settled.
func (s *server) record(ctx context.Context, d *deed) error {
	if d.settled {
		return nil
	}
	err := s.saveEvent(ctx, d.fleet, d.event, recordPatience)
	d.settled = err == nil
	return err
}

// recordChange is record for a deed that has left a receipt in the named fleet's record.
func (s *server) recordChange(ctx context.Context, d *deed, name string, receipt fleet.Receipt) error {
	if !d.settled && receipt.Event != nil {
		// The change has happened and its event is stored, so the answer is a success. It waits a moment for the copy among the events.
		_ = s.saveEvent(ctx, name, *receipt.Event, copyPatience)
	}
	d.settled = true
	return nil
}

// saveEvent goes on even if the caller has left, or has just revoked itself.
func (s *server) saveEvent(ctx context.Context, name string, e fleet.Event, patience time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), patience, errUnrecorded)
	defer cancel()
	return s.Controller.Record(ctx, name, e)
}
