package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/bench/testcluster"
)

// crowdSize is how many cells of each fleet pay each other.
const crowdSize = 16

// teller is the clients and the operator of one fleet, and writes its saga.
type teller struct {
	*saga
	a     *auditor
	round *round
	r     *rand.Rand
	crowd []string
	// ready is called once the faults may begin, and returns once they have.
	ready func()

	// paying is held for reading by each payment, and for writing while there are to be none.
	paying  sync.RWMutex
	stopped bool
	// newestRestore is the id of the last restore that a tally has.
	newestRestore int
	// diagnose shows the fleet's status at its first failure.
	diagnose sync.Once

	mu     sync.Mutex
	logIDs map[branch]logID
	// queues let one request at a time go to each cell.
	queues map[string]*sync.Mutex
}

// patiently bounds one wait, which may begin with the faults.
func (p *teller) patiently() (context.Context, context.CancelFunc) {
	if !p.round.stormy {
		return context.WithTimeout(p.a.t.Context(), testcluster.Patience)
	}
	return context.WithTimeout(p.a.t.Context(), longestStorm+testcluster.Patience)
}

// abandon fails the test, and ends the calling goroutine.
func (p *teller) abandon(format string, args ...any) {
	p.a.t.Errorf("%s at %v: %s", p.Fleet, p.a.now(), fmt.Sprintf(format, args...))
	p.diagnose.Do(func() {
		p.a.t.Log(p.a.run(p.a.Context(), "status", p.Fleet).Stdout, p.a.run(p.a.Context(), "rollout", "status", p.Fleet).Stdout)
	})
	runtime.Goexit()
}

func (p *teller) must(err error) {
	if err != nil {
		p.abandon("%v", err)
	}
}

func (p *teller) intern(lines []Line) (log logID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range lines {
		b := branch{l, log}
		if p.logIDs[b] == 0 {
			p.logIDs[b] = logID(len(p.Logs))
			p.Logs = append(p.Logs, b)
		}
		log = p.logIDs[b]
	}
	return log
}

// send repeats a request with its key until the app answers.
func (p *teller) send(fleet, name string, ask Ask) (glimpse, Statement) {
	ctx, cancel := p.patiently()
	defer cancel()
	ask.ID = p.a.id()
	body, _ := json.Marshal(ask)
	for began := p.a.now(); ; {
		request := p.a.request(ctx, &cell{Fleet: fleet, Name: name}, rand.IntN(len(p.a.gateways)), http.MethodPost, "/", body)
		request.Header.Set("Idempotency-Key", ask.ID)
		response, err := p.a.http.Do(request)
		var text []byte
		var t try
		if err == nil {
			text, err = io.ReadAll(response.Body)
			response.Body.Close()
			t.Error = response.Header.Get("Sluice-Error")
		}
		if err == nil {
			t.Status = response.StatusCode
		}
		p.round.count(fmt.Sprint("status ", t.Status))
		if !t.answered() {
			if !p.round.stormy || !sleep(ctx, 100*time.Millisecond) {
				p.abandon("%s of %q got %d %q: %v", ask.Deed, name, t.Status, t.Error, err)
			}
			continue
		}
		var s Statement
		if t.Error != "" || ask.Deed != Stumble && json.Unmarshal(text, &s) != nil {
			p.abandon("%s of %q got %d %q: %.200s", ask.Deed, name, t.Status, t.Error, text)
		}
		release, _ := strconv.Atoi(response.Header.Get("Sluice-Release"))
		return glimpse{span{began, p.a.now()}, release, p.intern(s.Lines)}, Statement{Label: s.Label, Secret: s.Secret}
	}
}

// ask sends a request to a cell of the fleet, and records the answer.
func (p *teller) ask(name string, ask Ask) (logID, Statement) {
	p.mu.Lock()
	if p.queues[name] == nil {
		p.queues[name] = new(sync.Mutex)
	}
	queue := p.queues[name]
	p.mu.Unlock()
	queue.Lock()
	defer queue.Unlock()
	g, s := p.send(p.Fleet, name, ask)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Glimpses[name] = append(p.Glimpses[name], g)
	return g.Log, s
}

// together runs jobs at once. If one is abandoned, so is the caller.
func together(jobs ...func()) {
	ended := make([]bool, len(jobs))
	var running sync.WaitGroup
	for i, job := range jobs {
		running.Go(func() {
			job()
			ended[i] = true
		})
	}
	running.Wait()
	if slices.Contains(ended, false) {
		runtime.Goexit()
	}
}

// gather asks something of each cell at once.
func gather[T any](names []string, ask func(name string) T) map[string]T {
	var mu sync.Mutex
	var jobs []func()
	answers := map[string]T{}
	for _, name := range names {
		jobs = append(jobs, func() {
			answer := ask(name)
			mu.Lock()
			defer mu.Unlock()
			answers[name] = answer
		})
	}
	together(jobs...)
	return answers
}

func (p *teller) do(deed Deed, names ...string) map[string]logID {
	return gather(names, func(name string) logID { log, _ := p.ask(name, Ask{Deed: deed}); return log })
}

func (p *teller) names() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Sorted(maps.Keys(p.Glimpses))
}

// sweep reads every cell, and writes to the crowd, so that whatever takes one of them back will show.
func (p *teller) sweep() {
	p.do(Look, p.names()...)
	p.do(Mark, p.crowd...)
}

// trade has a cell pay others, now or by a timer, until ctx ends.
func (p *teller) trade(ctx context.Context, name string, r *rand.Rand) {
	for sleep(ctx, upTo(r, 6**think)) {
		ask := Ask{Deed: pick(r, Pay, Pay, Promise), DelayMS: r.IntN(1500)}
		for range 1 + r.IntN(2) {
			ask.Route = append(ask.Route, pick(r, p.crowd...))
		}
		if !p.pay(name, ask) {
			p.ask(name, Ask{Deed: Mark})
		}
	}
}

func (p *teller) pay(name string, ask Ask) bool {
	if !p.paying.TryRLock() {
		return false
	}
	defer p.paying.RUnlock()
	p.ask(name, ask)
	return true
}

func (p *teller) stopPayments() {
	if !p.stopped {
		p.paying.Lock()
	}
	p.stopped = true
}

// startPayments returns once letters are under way again.
func (p *teller) startPayments() {
	if p.stopped {
		p.paying.Unlock()
	}
	p.stopped = false
	sleep(p.a.t.Context(), 600*time.Millisecond)
}

func (p *teller) rests(logs map[string]logID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Logs.books(logs).atRest()
}

// rest reads logs until each letter has arrived and each timer has fired, or patience has run out.
func (p *teller) rest(read func() map[string]logID) map[string]logID {
	ctx, cancel := p.patiently()
	defer cancel()
	for {
		logs := read()
		if p.rests(logs) || !sleep(ctx, 300*time.Millisecond) {
			return logs
		}
	}
}

// tally stops the payments, and records the fleet's logs and its new restores.
func (p *teller) tally() {
	p.stopPayments()
	t := tally{Logs: p.rest(func() map[string]logID { return p.do(Look, p.names()...) }), Restores: p.restoresAfter(p.newestRestore)}
	for _, r := range t.Restores {
		p.newestRestore = max(p.newestRestore, r.ID)
		for _, l := range r.Letters {
			for range l.Count {
				p.round.count(l.Kind + " letters")
			}
		}
	}
	t.At = p.a.now()
	p.Tallies = append(p.Tallies, t)
	if !p.rests(t.Logs) {
		p.abandon("its mail and timers never came to rest")
	}
}

func (p *teller) restoresAfter(id int) (restores []plan) {
	for _, r := range decode[[]plan](p, "fleet", "restores", p.Fleet) {
		if r.ID > id {
			restores = append(restores, decode[plan](p, "fleet", "restores", p.Fleet, fmt.Sprint(r.ID)))
		}
	}
	return restores
}

// retry is a script that runs a command again for as long as a fault may be why it fails.
func (p *teller) retry(input string, final func(command) bool, args ...string) command {
	ctx, cancel := p.patiently()
	defer cancel()
	for {
		c := p.a.runWith(ctx, input, args...)
		p.round.count(fmt.Sprint("commands that exit ", c.Exit))
		if c.Exit != 1 || final(c) || !p.round.stormy || !sleep(ctx, 500*time.Millisecond) {
			return c
		}
	}
}

func (p *teller) attempt(args ...string) command { return p.retry("", says(), args...) }

// says matches a command whose error has any of some texts.
func says(texts ...string) func(command) bool {
	return func(c command) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(c.Stderr, text) })
	}
}

func (p *teller) succeed(c command) command {
	if c.Exit != 0 {
		p.abandon("%v", c)
	}
	return c
}

func (p *teller) run(args ...string) command { return p.succeed(p.attempt(args...)) }

func decode[T any](p *teller, args ...string) (result T) {
	p.must(json.Unmarshal([]byte(p.run(append(args, "--json")...).Stdout), &result))
	return result
}

func (p *teller) path() string { return filepath.Join(p.a.scratch, p.a.id()) }

func (p *teller) file(lines ...string) string {
	path := p.path()
	p.must(os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path
}

// setup is what differs between the fleets. Rollout has further keys for that part of the fleet file.
type setup struct {
	nodes            int
	history, rollout string
}

// apply gives a fleet thresholds that put up with killed nodes.
func (p *teller) apply(fleet string, s setup) {
	p.run("apply", "-f", p.file(fmt.Sprintf(`{name: %s, nodes: %d, history: %s, limits: {memory: 256MiB, cores: 2},
  rollout: {watch: 0s, thresholds: {errorRate: 50%%, latencySlack: 10s, crashes: 1000, readyTimeout: 2m}, %s}}`, fleet, s.nodes, s.history, s.rollout)))
}

func (p *teller) serve(fleet string, s setup) {
	p.apply(fleet, s)
	p.run("env", "set", fleet, "LABEL=good")
	p.run("deploy", fleet, p.round.program, "--key", p.a.id(), "--wait")
}

// point returns the start of the next second, and the argument that names it. Every cell has answered before and after it.
func (p *teller) point() (time.Duration, string) {
	p.sweep()
	at, text := p.a.second(p.a.now() + time.Second)
	sleep(p.a.t.Context(), at+10*time.Millisecond-p.a.now())
	p.sweep()
	return at, "--at=" + text
}

// turn records what some commands are to do, even if they are abandoned, and returns its index.
func (p *teller) turn(t turn, commands ...func()) (index int) {
	t.Start = p.a.now()
	defer func() {
		t.End = p.a.now()
		p.round.count("turns " + string(t.Aim))
		p.mu.Lock()
		defer p.mu.Unlock()
		index = len(p.Turns)
		p.Turns = append(p.Turns, t)
	}()
	together(commands...)
	return index
}

// restoring returns a job that restores the fleet, while a fault may strike it.
func (p *teller) restoring(flags ...string) func() {
	strike := p.round.strike(p.Fleet, p.r)
	return func() {
		together(strike, func() { p.run(append([]string{"fleet", "restore", p.Fleet, "--yes", "--wait"}, flags...)...) })
	}
}

func (p *teller) list(flags ...string) *plan {
	list := decode[struct {
		plan
		ID string // Here it is the fleet's.
	}](p, append([]string{"fleet", "restore", p.Fleet, "--list"}, flags...)...)
	return &list.plan
}

// restoredBy is a turn, and the flag that undoes its last restore.
type restoredBy struct {
	turn int
	undo string
}

// restore lists what a restore of the fleet would do, runs it beside some other jobs, and tallies.
func (p *teller) restore(t turn, flags []string, beside ...func()) restoredBy {
	if t.AtRest {
		p.tally()
	} else {
		p.startPayments()
	}
	p.sweep()
	t.Name, t.Foretold = strings.Join(flags, " "), p.list(flags...)
	var index int
	job := p.restoring(flags...)
	together(append(beside, func() { index = p.turn(t, job) })...)
	return p.conclude(index)
}

func (p *teller) conclude(index int) restoredBy {
	p.sweep()
	p.tally()
	return restoredBy{index, fmt.Sprint("--undo=", p.newestRestore)}
}

// takenBy returns the cells that have been seen to go back in a turn.
func (p *teller) takenBy(t turn) []string {
	names := p.names()
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(names, func(name string) bool { return len(p.jumpsOf(t, name)) == 0 })
}

func (p *teller) undo(done restoredBy, beside ...func()) restoredBy {
	return p.restore(turn{Aim: asFound, Undoes: done.turn, Must: p.takenBy(p.Turns[done.turn])}, []string{done.undo}, beside...)
}

// repeat runs a finished restore again, outside any turn, so no cell may go back.
func (p *teller) repeat(flags ...string) {
	p.sweep()
	p.restoring(flags...)()
	p.sweep()
}

// replace has an operator delete or import a cell.
func (p *teller) replace(verb, name string, args ...string) {
	p.turn(turn{Name: verb, Aim: toOther, Must: []string{name}}, func() {
		p.run(append([]string{"cell", verb, p.Fleet, name, "--key", p.a.id()}, args...)...)
	})
}

// quit has the app delete a cell.
func (p *teller) quit(name string) {
	p.turn(turn{Name: "quit", Aim: toOther, Must: []string{name}}, func() { p.do(Quit, name) })
}

// rule records a command whose result the documents give.
func (p *teller) rule(r ruling, c command) {
	r.command = c
	served := gather(p.crowd, func(name string) Statement { _, s := p.ask(name, Ask{Deed: Mark}); return s })
	r.Served = slices.Collect(maps.Values(served))
	p.Rulings = append(p.Rulings, r)
}
