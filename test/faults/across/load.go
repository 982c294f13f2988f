package across

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/sluicefeed"
)

// Teams is how many there are. The number of a document's team is the remainder of its own.
const Teams = 8

// Secret is for the fleet's FEED_SECRET.
const Secret = "a secret of the tests"

// Doc returns the name of a document's cell.
func Doc(doc int) string { return fmt.Sprintf("doc-%d-%d", doc%Teams, doc) }

// Load is the app's clients, and the handler of its feed's consumer.
type Load struct {
	Gateways []string
	Host     string
	Docs     int
	// Refusing makes the consumer take nothing.
	Refusing atomic.Bool

	ids    atomic.Int64
	mu     sync.Mutex
	record Record
	// known has the latest member of each team that any client has seen.
	known [Teams]int64
}

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}, Timeout: time.Minute}

// ServeHTTP fails one POST in twenty before it takes the entries, and as many afterwards.
func (l *Load) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	entries, err := sluicefeed.Read(r, Secret)
	luck := rand.N(20)
	if err != nil || l.Refusing.Load() || luck == 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	l.with(func() { l.record.Entries = append(l.record.Entries, entries...) })
	if luck == 1 {
		panic(http.ErrAbortHandler)
	}
}

func (l *Load) with(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

// Record returns all so far.
func (l *Load) Record() (r Record) {
	l.with(func() {
		r = Record{slices.Clip(l.record.Writes), slices.Clip(l.record.Replacements), slices.Clip(l.record.Entries)}
	})
	return r
}

// Replaced notes a Replacement that has just ended.
func (l *Load) Replaced(cell string, kind sluicefeed.Kind) {
	l.with(func() { l.record.Replacements = append(l.record.Replacements, Replacement{cell, kind, time.Now()}) })
}

// post returns no status if no answer comes. The member is the one that the answer names, if any.
func (l *Load) post(path string) (status int, member int64) {
	r, err := http.NewRequest(http.MethodPost, "http://"+l.Gateways[rand.N(len(l.Gateways))]+path, nil)
	if err != nil {
		panic(err)
	}
	r.Host = l.Host
	answer, err := client.Do(r)
	if err != nil {
		return 0, 0
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body)                                             // The status is enough,
	member, _ = strconv.ParseInt(answer.Header.Get("Member")+string(body), 10, 64) // and a refusal names no member.
	return answer.StatusCode, member
}

// learn notes a member that a team has named, and returns the latest.
func (l *Load) learn(team int, member int64) (known int64) {
	l.with(func() {
		known = max(l.known[team], member)
		l.known[team] = known
	})
	return known
}

// NextMember removes a team's member, and reports whether that is known to have happened.
func (l *Load) NextMember(team int) bool {
	status, member := l.post(fmt.Sprintf("/team-%d/next", team))
	l.learn(team, member)
	return status == http.StatusOK
}

// Write writes a document as the member who came so many before the latest, and reports whether that has succeeded. options go into the query.
func (l *Load) Write(doc int, before int64, options string) bool {
	w := Write{Cell: Doc(doc), ID: fmt.Sprint(l.Host, "-", l.ids.Add(1)), Began: time.Now(), Known: l.learn(doc%Teams, 0)}
	w.As = w.Known - before
	w.Status, w.Told = l.post(fmt.Sprintf("/%s/write?member=%d&id=%s&%s", w.Cell, w.As, w.ID, options))
	l.learn(doc%Teams, w.Told)
	l.with(func() { l.record.Writes = append(l.record.Writes, w) })
	return w.Status == http.StatusOK
}

// Start sends requests until stop is called. Each team must exist.
func (l *Load) Start(ctx context.Context, writers int, seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	repeat := func(number int, rest time.Duration, send func(*rand.Rand)) {
		random := rand.New(rand.NewPCG(seed, uint64(number)))
		clients.Go(func() {
			for clock.Sleep(ctx, clock.System(), time.Duration(random.Int64N(int64(rest)))) == nil {
				send(random)
			}
		})
	}
	for team := range Teams {
		repeat(team, time.Second, func(random *rand.Rand) {
			l.NextMember(team)
			l.Write(team+Teams*random.IntN(l.Docs/Teams), 1, fmt.Sprint("early=", random.IntN(2)))
		})
	}
	for writer := range writers {
		repeat(Teams+writer, 200*time.Millisecond, func(random *rand.Rand) {
			l.Write(random.IntN(1+random.IntN(l.Docs)), 0, fmt.Sprintf("early=%d&fail=%d", random.IntN(2), random.IntN(100)))
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}
