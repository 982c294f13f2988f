package audit

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

// record is all that clients sent and got back. Times are since Began, by the wall clock: see stopwatch.
type record struct {
	Began time.Time
	// FaultsBegan is the first moment at which a request might fail.
	FaultsBegan time.Duration
	// Kills has, for each gateway, when it was killed.
	Kills    map[int][]span
	Cells    []*cell
	Commands []command
	Listings []listing
	// Witnessed counts the lines that the app noted outside its cells.
	Witnessed map[string]int
	// Stored has each passage of the store's files that names a cell to which only rejected requests were sent.
	Stored     []string
	Bystanders []bystander
	Episodes   []episode
	Rewinds    []rewind
	// Diaries has the writes to each cell of the fleet that is restored, in order.
	Diaries map[string][]page
	Purges  []purge
	Uses    []use
	Heirs   []heir
	// Takeovers are those that the audit brought about.
	Takeovers []takeover
}

type span struct{ Start, End time.Duration }

// cell is the record of one cell of one fleet.
type cell struct {
	Fleet, Name string
	// Churned says that the cell is replaced and deleted, so that its final log is only that of its last life.
	Churned bool
	// Unmade says that the app rejects all that is sent to the cell, which is never read back.
	Unmade  bool
	Calls   []*call
	Visits  []*visit
	Sockets []*socket
	// Farewells are the sockets whose clients closed them without waiting for an echo.
	Farewells []farewell
	Pasts     []*past
	Copies    []copied
	// Final was read from the store alone, after all else. FirstDump is when that was first tried.
	Final     View
	FirstDump time.Duration

	mu sync.Mutex
}

// call is an operation, and each request that carried it. Its Data is the hash of its blob, and its Size that blob's.
type call struct {
	Op
	Keyed bool
	// Key is the Idempotency-Key, if that is not the ID. Other calls have it too.
	Key string
	// Caller is named by each request's token. Without one, the header named Credential, if any, says who calls.
	Caller, Credential string
	// Get is the path of a read that is sent as a GET.
	Get   string
	Tries []try
}

// try is one request and its answer. Status is 0 if none came.
type try struct {
	span
	guise
	Gateway, Status, Release       int
	Node, Error, Retry, Replay, Of string
	// View is set if the app answered, with blobs as hashes. Of is the hash of the whole body.
	View *View
	// Echo is the ID of the operation that the app says that it answered.
	Echo string
}

// guise is how a request differs from the others of its call.
type guise struct {
	// Misuse says that it had the call's key, and another body or, with Impostor, other credentials.
	Misuse, Impostor bool
	// BadToken is one that App.Admit rejects.
	BadToken string
}

// unknown says that the request may or may not take effect.
func (t try) unknown() bool { return t.Status == 0 || t.Status == http.StatusGatewayTimeout }

// answered says that the answer is final.
func (t try) answered() bool { return !t.unknown() && t.Status != http.StatusServiceUnavailable }

// socket is one WebSocket or stream. Its nth message is its ID, a slash and n.
type socket struct {
	span
	ID                    string
	Gateway, Status, Sent int
	Got                   []Entry
	// Signals has the text of each signal that it got. A stream has instead the ID of the Hangup that ended it.
	Signals []string
	Hangup  string
	// Broke is why it ended, unless the client ended it after the echo of its last message.
	Broke string
}

func (s *socket) accepted() bool {
	return s.Status == http.StatusSwitchingProtocols || s.Status == http.StatusOK
}

const patience = 90 * time.Second

type client struct {
	*record
	gateways []string
	http     *http.Client
	ids      atomic.Int64
	clock    stopwatch
	// leeway is how much longer than patience send waits for an answer.
	leeway time.Duration
	// seen has each release of the main fleet that has answered.
	seen sync.Map
}

func (c *client) now() time.Duration { return c.clock.since(c.Began) }
func (c *client) id() string         { return strconv.FormatInt(c.ids.Add(1), 10) }

func hash(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

func (v *View) hashBlobs() {
	for id, data := range v.Blobs {
		v.Blobs[id] = hash(data)
	}
}

// begin records a new call, and returns it with its body.
func (c *client) begin(at *cell, op Op, keyed bool) (*call, []byte) {
	op.ID = c.id()
	body, _ := json.Marshal(op)
	blob := op.Blob()
	op.Data, op.Size = hash(blob), len(blob)
	k := &call{Op: op, Keyed: keyed}
	at.mu.Lock()
	defer at.mu.Unlock()
	at.Calls = append(at.Calls, k)
	return k, body
}

// request hides its body from net/http, which therefore never resends it.
func (c *client) request(ctx context.Context, at *cell, gateway int, method, path string, body []byte) *http.Request {
	r, _ := http.NewRequestWithContext(ctx, method, c.gateways[gateway]+"/"+url.PathEscape(at.Name)+path, nil)
	if r.Host = hostOf(at.Fleet); method != http.MethodGet {
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
	return r
}

// identify gives a named caller a fresh token and cookie each time.
func (c *client) identify(h http.Header, k *call, as guise) {
	if k.Keyed {
		h.Set("Idempotency-Key", cmp.Or(k.Key, k.ID))
	}
	switch {
	case as.BadToken != "":
		h.Set("Authorization", as.BadToken)
	case k.Caller != "":
		h.Set("Authorization", k.Caller+"."+c.id())
		h.Set("Cookie", "tracker="+c.id())
	case k.Credential != "":
		h.Set(k.Credential, fmt.Sprint("impostor=", as.Impostor))
	}
}

// send makes and records one request.
func (c *client) send(at *cell, k *call, body []byte, gateway int, as guise) (t try) {
	t.Start, t.guise, t.Gateway = c.now(), as, gateway
	ctx, cancel := context.WithTimeout(context.Background(), patience+c.leeway)
	defer cancel()
	r := c.request(ctx, at, gateway, http.MethodPost, "/op", body)
	if k.Get != "" {
		r = c.request(ctx, at, gateway, http.MethodGet, k.Get, nil)
	}
	c.identify(r.Header, k, as)
	response, err := c.http.Do(r)
	return c.receive(at, k, t, response, err)
}

// receive records how a request ended.
func (c *client) receive(at *cell, k *call, sent try, response *http.Response, err error) (t try) {
	t = sent
	defer func() {
		t.End = c.now()
		at.mu.Lock()
		defer at.mu.Unlock()
		k.Tries = append(k.Tries, t)
	}()
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		t.Error = err.Error()
		return t
	}
	h := response.Header
	t.Status, t.Of = response.StatusCode, fmt.Sprintf("%x", hash(body)[:8])
	t.Node, t.Error, t.Retry, t.Replay = h.Get("Sluice-Node"), h.Get("Sluice-Error"), h.Get("Retry-After"), h.Get("Sluice-Replayed")
	t.Release, _ = strconv.Atoi(h.Get("Sluice-Release"))
	if cookies := response.Cookies(); len(cookies) > 0 {
		t.Echo = strings.TrimPrefix(cookies[0].Value, Crumb)
	}
	if at.Fleet == fleet {
		c.seen.Store(t.Release, true)
	}
	if v := new(View); t.Error == "" && json.Unmarshal(body, v) == nil {
		v.hashBlobs()
		t.View = v
	}
	return t
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func upTo(r *rand.Rand, d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }

func noise(r *rand.Rand, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(hash(fmt.Append(nil, r.Uint64())))).Read(data)
	return data
}

func randomBlob(r *rand.Rand) []byte {
	data := noise(r, 1+r.IntN(64<<r.IntN(15)))
	stamp(data)
	return data
}

func randomOp(r *rand.Rand, timer string) Op {
	op := Op{A: r.IntN(Accounts), B: r.IntN(Accounts), Target: timer}
	op.Kind = pick(r, Read, Read, Read, Read, Read, Read, Set, Swap, Swap, Transfer, Transfer, pick(r, Scan, Put, Put, Delete), pick(r, Arm, Arm, Disarm, Task, Start))
	switch op.Kind {
	case Arm:
		op.A = r.IntN(2000)
	case Start:
		op.A = r.IntN(700)
	case Put:
		op.Data = randomBlob(r)
	}
	switch n := r.IntN(2000); {
	case n < 1:
		op.Ending = Hang
	case n < 10:
		op.Ending = Panic
	case n < 40:
		op.Ending = Dawdle
	case n < 120:
		op.Ending = Fail
	}
	return op
}

// work sends one call after another to a cell, and now and then repeats or misuses an old key.
func (c *client) work(ctx context.Context, at *cell, r *rand.Rand, think func() time.Duration) {
	type sent struct {
		*call
		body []byte
		at   time.Duration
	}
	var old [8]sent
	var timer string
	gateway := func() int { return r.IntN(len(c.gateways)) }
	for sleep(ctx, think()) {
		if s := pick(r, old[:]...); s.call != nil && r.IntN(15) == 0 && c.now()-s.at < 10*time.Minute {
			if r.IntN(4) > 0 {
				c.send(at, s.call, s.body, gateway(), guise{})
			} else {
				c.send(at, s.call, []byte(`{"ID": "misuse", "Kind": "set"}`), gateway(), guise{Misuse: true})
			}
			continue
		}
		began := c.now()
		k, body := c.begin(at, randomOp(r, timer), r.IntN(3) == 0)
		if k.Kind == Arm {
			timer = k.ID
		}
		var twin sync.WaitGroup
		if g := gateway(); k.Keyed && r.IntN(5) == 0 {
			twin.Go(func() { c.send(at, k, body, g, guise{}) })
		}
		t := c.send(at, k, body, gateway(), guise{})
		for !t.answered() && sleep(ctx, 100*time.Millisecond) && k.Keyed && r.IntN(10) > 0 {
			t = c.send(at, k, body, gateway(), guise{})
		}
		twin.Wait()
		// Each slot is replaced a third as often as the one before, so some keys grow old.
		if slot := 0; k.Keyed && t.answered() {
			for slot < len(old)-1 && r.IntN(3) == 0 {
				slot++
			}
			old[slot] = sent{k, body, began}
		}
	}
}

// probe sends an operation through one gateway now and then, without waiting for the last. While other
// clients are stuck, it writes at a cell's new node, and queues reads for the old one.
func (c *client) probe(ctx context.Context, at *cell, r *rand.Rand, gateway int) {
	var sent sync.WaitGroup
	for sleep(ctx, upTo(r, time.Second)) {
		k, body := c.begin(at, Op{Kind: pick(r, Read, Read, Set), B: r.IntN(Accounts)}, false)
		sent.Go(func() { c.send(at, k, body, gateway, guise{}) })
	}
	sent.Wait()
}

func (c *client) ended(at *cell, s *socket) {
	s.End = c.now()
	at.mu.Lock()
	defer at.mu.Unlock()
	at.Sockets = append(at.Sockets, s)
}

// converse keeps one socket for a while, and sends on it without waiting for echoes.
func (c *client) converse(ctx context.Context, at *cell, r *rand.Rand) {
	s := &socket{ID: "socket-" + c.id(), Gateway: r.IntN(len(c.gateways))}
	s.Start = c.now()
	defer c.ended(at, s)
	talk, hush := context.WithTimeout(ctx, upTo(r, 30*time.Second))
	defer hush()
	life, end := context.WithTimeout(context.Background(), 30*time.Second+patience)
	defer end()
	address := c.gateways[s.Gateway] + "/" + url.PathEscape(at.Name) + "/socket?id=" + s.ID
	conn, response, err := websocket.Dial(life, address, &websocket.DialOptions{HTTPClient: c.http, Host: hostOf(at.Fleet)})
	if response != nil {
		s.Status = response.StatusCode
	}
	if err != nil {
		s.Broke = err.Error()
		return
	}
	var last atomic.Value
	var sender sync.WaitGroup
	sender.Go(func() {
		for more, burst := true, 0; more; burst-- {
			if burst <= 0 {
				more, burst = sleep(talk, upTo(r, 1600*time.Millisecond)), pick(r, 1, 1, 2, 3, r.IntN(30))
				_ = conn.Write(life, websocket.MessageText, []byte(Cursor+at.Fleet+at.Name)) // The next write fails too.
			}
			s.Sent++
			message := fmt.Sprintf("%s/%d", s.ID, s.Sent)
			if !more {
				last.Store(message)
			}
			if conn.Write(life, websocket.MessageText, []byte(message)) != nil {
				return
			}
		}
	})
	for e := (Entry{}); last.Load() != e.ID; s.Got = append(s.Got, e) {
		_, text, err := conn.Read(life)
		for ; err == nil && bytes.HasPrefix(text, []byte(Cursor)); _, text, err = conn.Read(life) {
			s.Signals = append(s.Signals, string(text))
		}
		if err == nil {
			err = json.Unmarshal(text, &e)
		}
		if err != nil {
			s.Broke = err.Error()
			break
		}
	}
	hush()
	_ = conn.Close(websocket.StatusNormalClosure, "")
	sender.Wait()
}

// hostOf returns the host name of a fleet, or of a preview, whose name is NAME.FLEET.
func hostOf(fleet string) string {
	if strings.Contains(fleet, ".") {
		return fleet + ".previews.localhost"
	}
	return fleet + ".localhost"
}
