package sealed

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/gobs"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// primePatience is how long App.Admit may take to fetch its keys.
const primePatience = 2 * time.Second

// server is what a process's trials share.
type server struct {
	program *kernel.Program
	copies  *kernel.Copies
	memory  *sched.Budget
	turns   *turns
	desks   desks
	// trying is held during a trial, and closed says that the network is gone.
	trying sync.Mutex
	closed atomic.Bool
	// trying guards these too. last is the trial before, if that has started tasks.
	last   *run
	trail  trail
	primed int
	// met has the cells of which an event has run, and callers those for whom one has.
	met, callers map[string]bool
}

// Serve runs trials until ctx ends. It reads only Limits of config.
func Serve(ctx context.Context, runtime app.Runtime, config launch.Config, listener net.Listener) error {
	program, _, err := kernel.NewProgram(runtime, config, clock.Local())
	if err != nil {
		return err
	}
	defer program.Pool.Close()
	// The three processes of a set must look alike to their app.
	program.Name, program.Stamp = "sealed", func() reply.Stamp { return reply.Stamp{} }
	s := &server{program: program, copies: kernel.NewCopies(config.Limits), memory: sched.NewBudget(config.Limits), turns: newTurns(), met: map[string]bool{}, callers: map[string]bool{}}

	calls := &http.Server{Handler: s.routes()}
	defer context.AfterFunc(ctx, func() { _ = calls.Close() })()
	if err := calls.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *server) routes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc(startedPath, func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc(host.ClosingPath, s.closing)
	handle(mux, turnPath, s.awaitTurn)
	handle(mux, yieldPath, func(_ context.Context, turn Turn) (bool, error) { return s.turns.yield(turn), nil })
	handle(mux, primePath, s.prime)
	handle(mux, tryPath, s.try)
	handle(mux, leftoversPath, s.leftovers)
	handle(mux, questionPath, s.desks.nextQuestion)
	handle(mux, wordsPath, s.countWords)
	handle(mux, lingersPath, s.lingers)
	handle(mux, spellPath, s.spell)
	handle(mux, weighPath, s.weigh)
	return mux
}

func handle[Question, Answer any](mux *http.ServeMux, path string, f func(context.Context, Question) (Answer, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var question Question
		var answer Answer
		err := gobs.NewDecoder(r.Body).Decode(&question)
		if err == nil {
			answer, err = f(r.Context(), question)
		}
		if err == nil {
			err = gobs.NewEncoder(w).Encode(answer)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
}

func (s *server) awaitTurn(ctx context.Context, _ bool) (Turn, error) {
	turn, err := s.turns.await(ctx)
	turn.Open = !s.closed.Load()
	return turn, err
}

func (s *server) prime(ctx context.Context, read *link.Request) (bool, error) {
	if !IsRead(read) {
		return false, errors.New("only a read may be admitted while the process has the network")
	}
	s.trying.Lock()
	defer s.trying.Unlock()
	if s.closed.Load() {
		return false, nil
	}
	got := s.perform(ctx, Trial{Task: Admit, Cell: read.Cell, Request: read, Patience: primePatience})
	if got.Questions != nil || got.Skip == "" && got.Ending != compare.Fails {
		s.primed++
	}
	return true, nil
}

// closing returns once App.Admit is fetching no keys.
func (s *server) closing(http.ResponseWriter, *http.Request) {
	s.trying.Lock()
	defer s.trying.Unlock()
	s.closed.Store(true)
}

func (s *server) try(ctx context.Context, t Trial) (result Result, _ error) {
	s.trying.Lock()
	defer s.trying.Unlock()
	ctx, calls := noteCalls(ctx)
	ctx, lag := withLag(ctx, t.Lag)
	if t.Task == RunTasks {
		last, open := s.last, new(openQuestions)
		answers := question.NewTranscript(t.Answers, open.note)
		result.Outcome = s.runTasks(ctx, calls, answers)
		result.Answered = answers.Used()
		if result.Questions = open.list(); len(result.Questions) > 0 { // The trial will come again.
			s.last = last
		}
	} else {
		// Safeguard: a trial does not wait for retries.
		ctx, stop := calls.endAfterCall(ctx)
		defer stop()
		s.trail.follow(ctx, t.Route, func(ctx context.Context) { result = s.perform(ctx, t) })
		if t.Task != Migrate && t.Task != Admit {
			result.Met = s.noteMet(t.Cell, t.Caller)
		}
	}
	result.Lags, result.SQLLags, result.CanWait, result.TakesNeighbour = lag.taken.Load(), true, true, true
	result.Calls, result.ReachedOut, result.Primed = calls.end(), result.ReachedOut || calls.withheld.Load(), s.primed
	return result, nil
}

// noteMet reports whether the process had run an event of the cell or of the caller before.
func (s *server) noteMet(cell string, caller Caller) (before bool) {
	before = s.met[cell] || s.callers[caller.Name]
	s.met[cell], s.callers[caller.Name] = true, caller.Name != ""
	return before
}

func (s *server) leftovers(context.Context, bool) (map[string]int, error) {
	s.trying.Lock()
	defer s.trying.Unlock()
	return s.trail.leftovers()
}
