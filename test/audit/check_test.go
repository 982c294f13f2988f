package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// rule names a promise. README.md states each.
type rule string

const (
	durable      rule = "durable"
	saved        rule = "saved"
	once         rule = "once"
	refused      rule = "refused"
	undone       rule = "undone"
	intact       rule = "intact"
	linearizable rule = "linearizable"
	replayed     rule = "replayed"
	released     rule = "released"
	migrated     rule = "migrated"
	labelled     rule = "labelled"
	unnoticed    rule = "unnoticed"
	messages     rule = "messages"
	keptOpen     rule = "kept-open"
	timers       rule = "timers"
	finished     rule = "finished"
	isolated     rule = "isolated"
	replaced     rule = "replaced"
	truthful     rule = "truthful"
	listed       rule = "listed"
	discreet     rule = "discreet"
	admitted     rule = "admitted"
	owned        rule = "owned"
	rerun        rule = "rerun"
	unmade       rule = "unmade"
	live         rule = "live"
	unharmed     rule = "unharmed"
	contained    rule = "contained"
	shielded     rule = "shielded"
	confined     rule = "confined"
	dry          rule = "dry"
	guarded      rule = "guarded"
	settled      rule = "settled"
	restored     rule = "restored"
	agreed       rule = "agreed"
	barred       rule = "barred"
	stayed       rule = "stayed"
	remembered   rule = "remembered"
	rewound      rule = "rewound"
	backedUp     rule = "backed-up"
	mailed       rule = "mailed"
	reported     rule = "reported"
	signalled    rule = "signalled"
	erased       rule = "erased"
	revoked      rule = "revoked"
	limited      rule = "limited"
	paired       rule = "paired"
	closedClean  rule = "closed-clean"
	spared       rule = "spared"
	taken        rule = "taken"
	exact        rule = "exact"
	foretold     rule = "foretold"
	balanced     rule = "balanced"
	unmoved      rule = "unmoved"
	ruled        rule = "ruled"
	undivided    rule = "undivided"
	withheld     rule = "withheld"
)

// timerGrace tells a timer that was forgotten from one that is late.
const timerGrace = time.Minute

type findings map[rule][]string

// state is what a cell should hold after some of its log.
type state struct {
	nonce    int64
	register int
	balances [Accounts]int
	blobs    map[int][]byte
}

func (s state) after(op Op) state {
	switch op.Kind {
	case Set:
		s.register = op.B
	case Swap:
		if s.register == op.A {
			s.register = op.B
		}
	case Transfer:
		s.balances[op.A]--
		s.balances[op.B]++
	case Put:
		s.blobs = maps.Clone(s.blobs)
		s.blobs[op.A] = op.Data
	case Delete:
		s.blobs = maps.Clone(s.blobs)
		delete(s.blobs, op.A)
	}
	return s
}

func (op Op) writes() bool { return op.Kind != Read && op.Kind != Scan && op.Kind != Dump }

// checker judges one cell. The final log says what took effect, and in which order.
type checker struct {
	*cell
	record *record
	found  findings
	calls  map[string]*call
	logged map[string]Entry
	states []state
}

func check(r *record) findings {
	found, environments := findings{}, map[string]string{}
	checkCommands(r, found)
	checkEpisodes(r, found)
	for _, at := range r.Cells {
		c := newChecker(r, at, found)
		for _, v := range c.Visits {
			c.checkExit(v.command)
			c.require(v.Flaw == "", intact, "%v gave what cannot be read: %s", v, v.Flaw)
			c.require(len(v.Remnants) == 0, live, "%v still has %q", v, v.Remnants)
		}
		c.checkCallers()
		c.checkContained()
		if c.Unmade {
			c.checkUnmade()
			continue
		}
		if c.Churned {
			c.checkChurned()
			continue
		}
		for _, v := range c.Visits {
			c.checkVisit(v)
		}
		c.checkListed()
		c.checkPasts()
		c.checkCopies()
		c.checkTasks()
		for _, k := range c.Calls {
			c.checkEffect(k)
			c.checkKey(k)
			for _, t := range k.Tries {
				c.checkLabels(k, t)
				c.checkView(k, t)
			}
		}
		c.checkReleases(environments)
		c.checkOrder()
		c.checkTimers()
		c.checkFarewells()
		for _, s := range c.Sockets {
			c.checkSocket(s)
			c.checkClosed(s)
		}
	}
	return found
}

func (c *checker) require(ok bool, r rule, format string, args ...any) bool {
	if !ok {
		c.found[r] = append(c.found[r], fmt.Sprintf("%s %.20q: ", c.Fleet, c.Name)+fmt.Sprintf(format, args...))
	}
	return ok
}

func (k *call) String() string {
	return fmt.Sprintf("call %s (%s %s, keyed %v) %+v", k.ID, k.Kind, k.Ending, k.Keyed, k.Tries)
}

// newChecker replays the cell's log, unless the cell is churned.
func newChecker(r *record, at *cell, found findings) *checker {
	c := &checker{cell: at, record: r, found: found, calls: map[string]*call{}, logged: map[string]Entry{}}
	if c.Churned {
		return c
	}
	senders := map[string]bool{}
	for _, s := range c.Sockets {
		senders[s.ID] = true
	}
	for _, f := range c.Farewells {
		senders[f.ID] = true
	}
	for _, k := range c.Calls {
		c.calls[k.ID] = k
	}
	for _, v := range c.Visits {
		senders[v.Adds] = v.Adds != ""
	}
	s := state{blobs: map[int][]byte{}}
	c.states = append(c.states, s)
	for i, e := range c.Final.Log {
		_, twice := c.logged[e.ID]
		c.require(!twice, once, "%+v took effect before", e)
		c.require(e.N == i+1, intact, "%+v is at place %d of the log", e, i+1)
		c.require(i == 0 || e.Schema >= c.Final.Log[i-1].Schema, migrated, "%+v has lost a migration", e)
		c.logged[e.ID] = e
		sender, _, _ := strings.Cut(e.ID, "/")
		if k := c.calls[e.ID]; k != nil {
			s = s.after(k.Op)
		} else if kind, cause, ok := strings.Cut(e.ID, ":"); ok { // checkMail finds the cause of mail, in another cell.
			c.require(c.logged[cause].N > 0 || kind+":" == Mailed, undone, "%+v took effect, and its cause did not", e)
		} else {
			c.require(!strings.HasPrefix(e.ID, Cursor), signalled, "%+v was saved", e)
			c.require(senders[sender], isolated, "nobody sent %+v to this cell", e)
		}
		s.nonce = e.Nonce
		c.states = append(c.states, s)
	}
	return c
}

func (c *checker) checkEffect(k *call) {
	e, took := c.logged[k.ID]
	possible := false
	for _, t := range k.Tries {
		switch {
		case t.Misuse, t.BadToken != "":
		case t.Status == cmp.Or(k.Status, http.StatusOK) && k.writes():
			possible = true
			c.require(took && t.View != nil && t.View.N == e.N, durable, "%v was acknowledged, and the log has %+v", k, e)
		case t.answered():
			c.require(!took, undone, "%v failed, and the log has %+v", k, e)
		case t.unknown():
			possible = true
		}
	}
	c.require(!took || possible, refused, "%v was refused, and the log has %+v", k, e)
	c.require(!took || k.Ending == Succeed || k.Ending == Dawdle, undone, "%v cannot succeed, and the log has %+v", k, e)
}

func (c *checker) checkKey(k *call) {
	var first *try
	fresh := 0
	for i, t := range k.Tries {
		switch {
		case !t.answered(), t.BadToken != "":
		case t.Misuse:
			c.require(t.Status == http.StatusUnprocessableEntity, replayed, "%v let its key be misused", k)
		default:
			first = cmp.Or(first, &t)
			c.require(t.Status == first.Status && t.Of == first.Of, replayed, "%v got two different answers", k)
			if t.Replay == "" {
				fresh++
				continue
			}
			original := false
			for j, o := range k.Tries {
				original = original || j != i && o.Start < t.End && o.guise == guise{} && (o.unknown() || o.answered() && o.Replay == "")
			}
			c.require(original && t.Replay == "true" && t.Release == 0, replayed, "%v has a replay with no original, or with a release", k)
		}
	}
	c.require(fresh <= 1, replayed, "%v has a replay that is not marked", k)
}

func (c *checker) checkLabels(k *call, t try) {
	if t.BadToken != "" && t.answered() {
		return // See checkCallers.
	}
	var ok bool
	switch t.Status {
	case 0:
		ok = c.gatewayKilled(t.span, t.Gateway)
	case http.StatusServiceUnavailable:
		ok = t.Error != "" && t.Retry != ""
	case http.StatusGatewayTimeout:
		ok = t.Error != ""
	case http.StatusInternalServerError: // Any other cause means that the cell's database failed the app.
		ok = k.Ending == Panic && t.Error != "" || strings.Contains(t.Error, "ran out of time") || strings.Contains(t.Error, "migration")
	case http.StatusUnprocessableEntity:
		ok = t.Error != "" && t.Misuse
	default:
		ok = t.View != nil && t.Node != "" && (t.Release > 0 || t.Replay != "") && t.Status == k.statusFrom(t.View)
	}
	c.require(ok, labelled, "%v got %+v", k, t)
	c.require(t.View == nil || k.Get != "" || t.Echo == k.ID, paired, "%v got the answer to %q", k, t.Echo)
	asAsked := t.answered() && (t.Status != http.StatusInternalServerError || k.Ending == Panic || k.Ending == Hang)
	c.require(asAsked || t.End >= c.record.FaultsBegan, unnoticed, "%v failed before any fault", k)
}

// statusFrom is the status that a call is due from the release that showed a view.
func (k *call) statusFrom(v *View) int {
	if k.Ending == Fail || k.writes() && v.Defect() == BadWrites {
		return StatusFailed
	}
	return cmp.Or(v.Spoils(k.Get), k.Status, http.StatusOK)
}

// gatewayKilled reports whether a gateway was down at some time in a span.
func (c *checker) gatewayKilled(during span, gateway int) bool {
	return slices.ContainsFunc(c.record.Kills[gateway], func(down span) bool { return down.Start <= during.End && during.Start <= down.End })
}

func (c *checker) checkView(k *call, t try) {
	v := t.View
	if v == nil {
		return
	}
	c.require(v.Cell == c.Name && strings.HasPrefix(v.Secret, secret) == (c.Fleet == fleet), isolated, "%v was answered by %+v", k, v)
	c.checkState(k, v, k.Kind == Scan || k.Kind == Dump, t.Status == http.StatusOK)
}

// checkState compares with the log what k showed. Only if k succeeded must its migrations last.
func (c *checker) checkState(k fmt.Stringer, v *View, withBlobs, succeeded bool) {
	if !c.require(v.N < len(c.states) && c.states[v.N].nonce == v.Nonce, saved, "%v showed a state that was not saved: %+v", k, v) {
		return
	}
	s := c.states[v.N]
	sameBlobs := !withBlobs || maps.EqualFunc(v.Blobs, s.blobs, bytes.Equal)
	c.require(v.Register == s.register && v.Balances == s.balances && sameBlobs, intact, "%v showed %+v, not %+v", k, v, s)
	inOrder := len(v.Applied) >= v.Generation
	for i, n := range v.Applied {
		inOrder = inOrder && n == i+1
	}
	kept := !succeeded || v.N == len(c.Final.Log) || c.Final.Log[v.N].Schema >= len(v.Applied)
	c.require(inOrder && kept, migrated, "%v on generation %d showed the migrations %v", k, v.Generation, v.Applied)
}

// checkReleases also notes each release's program and settings, of which it has one.
func (c *checker) checkReleases(environments map[string]string) {
	var tries []try
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			if t.Release > 0 {
				tries = append(tries, t)
			}
			if name := fmt.Sprint(c.Fleet, t.Release); t.Release > 0 && t.View != nil {
				ran := fmt.Sprintln(t.View.Build, t.View.Generation, t.View.Secret, t.View.Flaw)
				environments[name] = cmp.Or(environments[name], ran)
				c.require(environments[name] == ran, released, "%v ran another release than it names", k)
			}
		}
	}
	slices.SortFunc(tries, func(a, b try) int { return cmp.Compare(a.End, b.End) })
	var rises []try
	for _, t := range tries {
		if len(rises) == 0 || t.Release > rises[len(rises)-1].Release {
			rises = append(rises, t)
		}
		if i := slices.IndexFunc(rises, func(o try) bool { return o.Release > t.Release }); i >= 0 {
			c.require(rises[i].End >= t.Start, released, "%+v began after %+v", t, rises[i])
		}
	}
}

// point is a cell's register, and the number of effects that led to it.
type point struct{ n, register int }

// step is an operation and its turn. Answers name their places in the log, and reads at one place may as
// well go in the order that they began. So only one order is worth a try, which keeps the search short.
type step struct {
	Op
	turn int
}

type progress struct {
	point
	turn int
}

var registerModel = porcupine.Model{
	Init: func() any { return progress{} },
	Step: func(before, input, output any) (bool, any) {
		p, s := before.(progress), input.(step)
		if s.writes() {
			p.point = point{p.n + 1, state{register: p.register, blobs: map[int][]byte{}}.after(s.Op).register}
		}
		return s.turn == p.turn && p.point == output.(point), progress{p.point, p.turn + 1}
	},
}

func giveTurns(history []porcupine.Operation) {
	place := func(o porcupine.Operation) int {
		if o.Input.(Op).writes() {
			return 2 * o.Output.(point).n
		}
		return 2*o.Output.(point).n + 1
	}
	slices.SortFunc(history, func(a, b porcupine.Operation) int { return cmp.Or(place(a)-place(b), cmp.Compare(a.Call, b.Call)) })
	for i, o := range history {
		history[i].Input = step{o.Input.(Op), i}
	}
}

// checkOrder looks for an order of the calls in which each happens at one instant while its client waits.
func (c *checker) checkOrder() {
	var history []porcupine.Operation
	seen := map[string]bool{}
	for _, k := range c.Calls {
		o := porcupine.Operation{Input: k.Op, Call: math.MaxInt64, Return: math.MaxInt64}
		for _, t := range k.Tries {
			if t.Status != http.StatusServiceUnavailable && t.BadToken == "" {
				o.Call = min(o.Call, int64(t.Start))
			}
			if t.View != nil {
				o.Return, o.Output = min(o.Return, int64(t.End)), point{t.View.N, t.View.Register}
			}
		}
		if slices.ContainsFunc(k.Tries, func(t try) bool { return t.Status == StatusFailed }) {
			o.Input = Op{Kind: Read}
		}
		if e, took := c.logged[k.ID]; took && o.Output == nil {
			o.Output = point{e.N, c.states[e.N].register}
		}
		if o.Output != nil {
			history, seen[k.ID] = append(history, o), true
		}
	}
	for _, v := range c.Visits {
		// Of the commands that share a key, the first to succeed bounds the effect. It was built just before the first began.
		if e, took := c.logged[v.Adds]; took && v.Exit == 0 && !seen[e.ID] {
			built, saw := time.UnixMilli(e.At).Sub(c.record.Began), point{e.N, c.states[e.N].register}
			history, seen[e.ID] = append(history, porcupine.Operation{Input: Op{}, Output: saw, Call: int64(built), Return: int64(v.End)}), true
		}
		if v.View != nil && v.View.N < len(c.states) {
			saw := point{v.View.N, c.states[v.View.N].register}
			history = append(history, porcupine.Operation{Input: Op{Kind: Read}, Output: saw, Call: int64(v.Start), Return: int64(v.End)})
		}
	}
	// No client waits for the other effects. Each ran at the time that it noted, or a little later.
	for i, e := range c.Final.Log {
		if !seen[e.ID] {
			ran := time.UnixMilli(e.At).Sub(c.record.Began) - time.Second
			history = append(history, porcupine.Operation{Input: Op{}, Output: point{i + 1, c.states[i+1].register}, Call: int64(ran), Return: math.MaxInt64})
		}
	}
	giveTurns(history)
	result := porcupine.CheckOperationsTimeout(registerModel, history, time.Minute)
	c.require(result == porcupine.Ok, linearizable, "porcupine says %s of %d operations", result, len(history))
}

func (c *checker) checkTimers() {
	for _, k := range c.Calls {
		c.checkTimer(k)
	}
}

func (c *checker) checkTimer(k *call) {
	armed, ok := c.logged[k.ID]
	if k.Kind == Disarm && ok && c.logged[k.Target].N < armed.N {
		c.require(c.logged[Fired+k.Target].N < armed.N, timers, "timer %s fired after %v", k.Target, k)
	}
	if k.Kind != Arm || !ok {
		return
	}
	due := armed.At + int64(k.A)
	fired, ok := c.logged[Fired+k.ID]
	if !ok {
		disarmed := slices.ContainsFunc(c.Calls, func(d *call) bool { return d.Kind == Disarm && d.Target == k.ID && c.logged[d.ID].N > armed.N })
		c.require(disarmed, finished, "the timer of %v never fired", k)
		return
	}
	c.require(fired.At >= due, timers, "%+v was due only at %d", fired, due)
	dumped := c.record.Began.Add(c.FirstDump).UnixMilli()
	c.require(fired.At < dumped || dumped < due+timerGrace.Milliseconds(), timers, "%+v, due at %d, waited for a request", fired, due)
}

func (c *checker) checkSocket(s *socket) {
	opened, ok := c.logged[s.ID]
	c.require(!ok || s.Status != http.StatusServiceUnavailable, refused, "%s was refused, and the log has %+v", s.ID, opened)
	if !s.accepted() {
		c.require(s.End >= c.record.FaultsBegan, unnoticed, "%s did not open: %s", s.ID, s.Broke)
		return
	}
	if !c.require(ok, durable, "%s was accepted, and is not in the log", s.ID) {
		return
	}
	want := slices.DeleteFunc(slices.Clone(c.Final.Log[opened.N-1:]), func(e Entry) bool { return strings.HasPrefix(e.ID, executed) })
	for i, e := range s.Got {
		if !c.require(i < len(want) && e == want[i], messages, "%s opened at %d, and got %+v after %d others", s.ID, opened.N, e, i) {
			break
		}
	}
	if s.Hangup != "" && s.Broke == "" {
		c.require(len(s.Got) > 0 && s.Got[len(s.Got)-1].ID == s.Hangup, messages, "%s looked whole after %d events, without %s", s.ID, len(s.Got), s.Hangup)
	}
	for _, text := range s.Signals {
		c.require(text == Cursor+c.Fleet+c.Name, signalled, "%s got %q", s.ID, text)
	}
	count := 0
	for _, e := range want {
		if strings.HasPrefix(e.ID, s.ID+"/") {
			count++
			c.require(e.ID == fmt.Sprintf("%s/%d", s.ID, count) && e.Count == count && count <= s.Sent, messages, "%+v came as message %d", e, count)
		}
	}
	closed, ok := c.logged[Closed+s.ID]
	c.require(!ok || closed.Count == count, messages, "%+v came after %d messages", closed, count)
	c.require(s.Broke == "" || c.gatewayKilled(s.span, s.Gateway) || c.mayFail(s), keptOpen, "%s, open %+v, ended with %s", s.ID, s.span, s.Broke)
}

// mayFail says that the app itself may have failed on a message, by being paused past its time.
func (c *checker) mayFail(s *socket) bool {
	return s.End >= c.record.FaultsBegan && strings.Contains(s.Broke, "StatusInternalError")
}

// checkClosed excuses a socket that lost its gateway, which its cell notices only minutes later.
func (c *checker) checkClosed(s *socket) {
	_, told := c.logged[Closed+s.ID]
	excused := !s.accepted() || c.gatewayKilled(span{s.Start, s.End + patience}, s.Gateway)
	c.require(told || excused, finished, "the app was not told that %s, open %+v, ended", s.ID, s.span)
}
