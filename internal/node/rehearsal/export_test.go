package rehearsal

import (
	"context"
	"runtime"
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	MaxCarriedBytes = maxCarriedBytes
	CrashCause      = crashCause
	Pulse           = pulse
	SampleLanes     = sampleLanes
	SampleOvertime  = sampleOvertime
)

func (svc *Service) SetHostLoad(load func() hostcpu.Load) {
	svc.stage.hostLoad = load
	svc.stage.hostUsed = func() float64 {
		return map[hostcpu.Load]float64{hostcpu.Idle: 0.2, hostcpu.Moderate: 0.7, hostcpu.Busy: 0.9}[load()]
	}
}

// BeginFindings gives the node findings without an order.
func (svc *Service) BeginFindings() *findings {
	svc.director.findings = newFindings(control.RehearsalOrder{}, nil)
	return svc.director.findings
}

func (f *findings) FailAndSuspect(cell, cause string) {
	s := new(sample)
	s.Image.Info = cellops.Info{Name: cell}
	f.note(s, failed, result{Fault: control.FaultCheck, Cause: cause})
	f.suspect(s)
}

func (f *findings) Report() *control.Rehearsal { return f.report() }

type Trial = trial

func (svc *Service) TryOn(ctx context.Context, to lease.Node, trials ...trial) ([]result, error) {
	return successor{to, svc.director.client}.try(ctx, trials...)
}

func (svc *Service) Schema() control.Schema { return svc.blank.report() }

func (svc *Service) LastLook(ctx context.Context, ranges []keyspace.Range) {
	svc.director.visit.lastLook(ctx, ranges)
}

// Excuses reports whether a cell is excused once its trials, the last on this image, keep coming to nothing.
func (svc *Service) Excuses(ctx context.Context, image engine.Image) bool {
	v := &visit{service: svc, findings: newFindings(control.RehearsalOrder{}, nil)}
	v.findings.follow(control.RehearsalOrder{Ranges: []keyspace.Range{keyspace.Root}}, false)
	v.findings.cells[image.Info.Name] = triedCell{voids: maxVoids}
	return v.ruleVoid(ctx, &sample{trial: trial{Image: image}}) == excused
}

// StopLooking keeps the order standing, and leaves what is written from now on to a handoff's last look.
func (svc *Service) StopLooking() {
	d := &svc.director
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lapse.Stop()
	for stopped := false; !stopped; runtime.Gosched() {
		d.findings.with(func() {
			tried := d.findings.ranges[keyspace.Root]
			stopped, tried.due = !tried.busy, time.Now().Add(time.Hour)
		})
	}
}

func (svc *Service) HasTriedLatecomers() bool {
	a := &svc.arrivals
	a.trying.Lock()
	defer a.trying.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.waiting) == 0
}

func (svc *Service) TryLatecomer(image engine.Image) { svc.tryLatecomer(trial{Image: image, Spare: 1}) }

// StretchPast has the node keep its present samples, which stand for the most time that a past can.
func (svc *Service) StretchPast() {
	p := svc.past
	p.mu.Lock()
	defer p.mu.Unlock()
	p.since = p.since.Add(-time.Hour)
	p.newest.Store(nil)
	for i, slice := range p.slices {
		kept := newPastSampler(p.sliceBytes)
		kept.adopt(slice.sampler)
		p.slices[i] = pastSlice{kept, time.Now().Add(time.Hour)}
	}
}

// TrialOfARead returns one that carries its cell.
func (svc *Service) TrialOfARead(ctx context.Context, cell, path string) trial {
	image, _, _ := svc.kernel.Glance(ctx, cell)
	image.Tail = image.Tail.Merged()
	return trial{Image: image, Route: "GET " + path, Patience: time.Minute, Request: &link.Request{Cell: cell, Method: "GET", URI: "/" + cell + path}}
}
