package rehearsal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/gobs"
	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	introducePath = "/rehearsal/introduce"
	TryPath       = "/rehearsal/try"
	// A successor takes no new trials while this many of its abandoned ones still run.
	maxLingeringTrials = 256
	// blankPatience is how long after its start a node holds back reports for its trial of an empty database.
	blankPatience = 100 * time.Millisecond
)

// introduction is what a holder must know of a successor.
type introduction struct {
	Sum        uint64 `json:"sum"`
	Migrations int    `json:"migrations"`
	Checks     bool   `json:"checks"`
	Vacant     bool   `json:"vacant"`
	// Runs says that its app has runs. One that has none can tell that a cell's diverge, and need not be vacant for that.
	Runs bool `json:"runs,omitempty"`
	// Busy says that its host has little processor time to spare, and Idle that it has plenty.
	Busy bool `json:"busy,omitempty"`
	Idle bool `json:"idle,omitempty"`
	// Used is the share of that time which is taken, if it is known.
	Used float64 `json:"used,omitempty"`
}

func (i introduction) load() hostcpu.Load {
	switch {
	case i.Busy:
		return hostcpu.Busy
	case i.Idle:
		return hostcpu.Idle
	}
	return hostcpu.Moderate
}

// needsCells reports whether cells of a node with these migrations have anything to rehearse.
// Those that lag behind it too will apply only what they would have applied there.
func (i introduction) needsCells(migrations []string) bool {
	return i.Checks && i.Vacant || i.migrates(migrations)
}

// replays reports whether the successor can try the journals of a cell's runs.
func (i introduction) replays() bool { return i.Vacant || !i.Runs }

// migrates reports whether the successor has a migration that is not among these.
func (i introduction) migrates(migrations []string) bool {
	return i.Migrations > len(migrations) || i.Sum != sumOf(migrations[:i.Migrations])
}

func sumOf(migrations []string) uint64 {
	var list []byte
	for _, script := range migrations {
		list = codec.AppendBytes(list, script)
	}
	return xxhash.Sum64(list)
}

// blankTrial is a node's trial of its migrations on an empty database. It runs none of the app's code, so any node may do it.
type blankTrial struct {
	schema atomic.Pointer[control.Schema]
	// awaited ends with the trial, or once reports may no longer wait for it.
	awaited context.Context
}

func (b *blankTrial) start(svc *Service) {
	schema := control.Schema{Sum: sumOf(svc.kernel.App.Migrations), Checks: svc.kernel.App.Has(app.OnCheck), Runs: svc.kernel.App.Has(app.OnRun)}
	b.schema.Store(&control.Schema{Sum: schema.Sum, Checks: schema.Checks, Runs: schema.Runs, Trying: true})
	var done context.CancelFunc
	b.awaited, done = context.WithTimeout(svc.kernel.Context(), blankPatience)
	ctx, e := svc.kernel.Context(), svc.kernel.Engine
	go func() {
		defer done()
		if r := svc.perform(ctx, e, trial{Unchecked: true}); r.Fault != "" {
			schema.Failure = r.Cause
		}
		b.schema.Store(&schema)
	}()
}

func (b *blankTrial) report() control.Schema {
	<-b.awaited.Done()
	return *b.schema.Load()
}

// batch is what a holder sends. It is in gob, which unlike JSON leaves every byte of a request as it was.
type batch struct {
	To     string
	Trials []trial
}

// Mount serves what holders ask of a successor.
func (svc *Service) Mount(mux *http.ServeMux) {
	rpc.Handle(mux, introducePath, func(_ context.Context, to string) (introduction, error) {
		load := svc.stage.hostLoad()
		return introduction{
			Sum: svc.blank.schema.Load().Sum, Migrations: len(svc.kernel.App.Migrations), Checks: svc.kernel.App.Has(app.OnCheck), Vacant: svc.kernel.Engine.Vacant(),
			Runs: svc.kernel.App.Has(app.OnRun), Busy: load == hostcpu.Busy, Idle: load == hostcpu.Idle, Used: svc.stage.hostUsed(),
		}, svc.mustBe(to)
	})
	mux.HandleFunc("POST "+TryPath, svc.serveTrials)
	mux.HandleFunc("POST "+latecomersPath, svc.serveLatecomers)
	control.MountFitter(mux, svc.kernel.Pool.Fitter(svc.kernel.App.Migrations))
}

func (svc *Service) mustBe(name string) error {
	if name != svc.kernel.Name {
		return command.Refuse(http.StatusGone, fmt.Errorf("this is %s, not %s", svc.kernel.Name, name))
	}
	return nil
}

// serveTrials sends each result before it begins the next trial, so that the holder can tell which one killed it.
func (svc *Service) serveTrials(w http.ResponseWriter, r *http.Request) {
	var b batch
	err := gobs.NewDecoder(r.Body).Decode(&b)
	if err == nil {
		err = svc.mustBe(b.To)
	}
	if err != nil {
		rpc.Fail(w, err)
		return
	}
	results, stream := gobs.NewEncoder(w), http.NewResponseController(w)
	for _, t := range b.Trials {
		if stream.Flush() != nil || results.Encode(svc.performFor(r.Context(), t)) != nil {
			return // The holder has gone.
		}
	}
}

// performFor runs another node's trial. A node that holds cells runs only migrations, which cannot crash it.
func (svc *Service) performFor(ctx context.Context, t trial) result {
	vacant := svc.kernel.Engine.Vacant()
	switch {
	case t.hasEvent() && !vacant:
		return result{Void: true, Cause: svc.kernel.Name + " holds cells"}
	case svc.stage.copies.Lingering() >= maxLingeringTrials && !t.Again:
		return result{Void: true, Cause: "too many handlers never return"}
	}
	t.Unchecked = t.Unchecked || !vacant
	t.Runs = t.Runs && (vacant || !svc.kernel.App.Has(app.OnRun))
	return svc.perform(ctx, svc.kernel.Engine, t)
}

// successor is the node that a holder's trials go to.
type successor struct {
	lease.Node
	client *rpc.Client
}

func (s successor) introduce(ctx context.Context, patience time.Duration) (introduction, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return rpc.Call[introduction](ctx, s.client, s.Addr, introducePath, s.Name)
}

// errDied means that the successor's process ended during the first trial that has no result.
var errDied = errors.New("its process ended")

// try returns the results of as many trials as came to an end.
func (s successor) try(ctx context.Context, trials ...trial) (results []result, _ error) {
	var request bytes.Buffer
	if err := gobs.NewEncoder(&request).Encode(batch{s.Name, trials}); err != nil {
		return nil, err
	}
	// The error cannot tell whether the trials set out: once ctx has ended, it is that of whichever call ended it.
	var sent atomic.Bool
	body, err := s.client.Stream(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { sent.Store(false) },
		GotConn: func(httptrace.GotConnInfo) { sent.Store(true) },
	}), s.Addr, TryPath, &request)
	if err != nil {
		// A process can end in its first trial before the head of its answer has been read.
		if refused := ctx.Err() == nil && errors.As(err, new(*rpc.Error)); sent.Load() && !refused && s.gone(context.WithoutCancel(ctx)) {
			return nil, errDied
		}
		return nil, err
	}
	defer body.Close()
	for stream := gobs.NewDecoder(body); len(results) < len(trials); {
		var r result
		if err := stream.Decode(&r); err != nil && s.gone(context.WithoutCancel(ctx)) {
			return results, errDied
		} else if err != nil {
			return results, err
		}
		results = append(results, r)
	}
	_, _ = io.Copy(io.Discard, body) // That keeps the connection for the next call.
	return results, nil
}

// gone asks until it has a clear answer, since a process that is ending may still accept a connection, and a holder that
// is short of processor may be slow to see a refusal. A successor that says nothing for pulsePatience is only out of reach.
func (s successor) gone(ctx context.Context) bool {
	for began := time.Now(); time.Since(began) < pulsePatience; {
		_, err := s.introduce(ctx, pulsePatience)
		refusal, refused := errors.AsType[*rpc.Error](err)
		if err == nil || refused {
			return refused && refusal.Status == http.StatusGone
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			return true
		}
		time.Sleep(50 * time.Millisecond)
	}
	return false
}
