package mixed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/test/faults/mixed/op"
)

const (
	// answerPatience is a gateway's longest wait for an answer, and some more.
	answerPatience = time.Minute
	// longestStall is well within what a gateway allows a slow client.
	longestStall = 8 * time.Second
	retryPause   = 200 * time.Millisecond
	// mostTries keeps the repeats of a key within the ten minutes for which it is remembered.
	mostTries = 6
)

// client makes and records the requests of one life. It is safe for concurrent use.
type client struct {
	*Load
	// lastID starts where no other life's will reach.
	lastID atomic.Int64

	mu   sync.Mutex
	life Life
}

func (c *client) newOp(kind op.Kind) op.Op { return op.Op{ID: c.lastID.Add(1), Kind: kind} }

func (c *client) record(a Attempt) Attempt {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.life.Attempts = append(c.life.Attempts, a)
	return a
}

func encode(o op.Op) []byte {
	message := append(testkit.Must(json.Marshal(o)), '\n')
	if o.Kind == op.Put {
		message = append(message, o.Value()...)
	}
	return message
}

func (c *client) url(path string) string {
	return "http://" + c.Gateways[c.turn.Add(1)%uint64(len(c.Gateways))] + "/" + c.life.Cell + path
}

// manner is how a request is made.
type manner struct {
	keyed bool
	// stranger sends it as someone whom the app rejects.
	stranger bool
	// stall is how long the client waits between an answer's header and its body.
	stall time.Duration
}

// do makes one attempt.
func (c *client) do(o op.Op, how manner) Attempt {
	ctx, cancel := context.WithTimeout(c.ctx, answerPatience)
	defer cancel()
	method, path, body := http.MethodGet, "/read?op="+url.QueryEscape(string(testkit.Must(json.Marshal(o)))), io.Reader(nil)
	if !o.Kind.Reads() {
		method, path, body = http.MethodPost, "/write", bytes.NewReader(encode(o))
	}
	request := testkit.Must(http.NewRequestWithContext(ctx, method, c.url(path), body))
	request.Host, request.GetBody = c.Fleet+".localhost", nil // Without GetBody, net/http never sends a write again by itself.
	if how.keyed {
		request.Header.Set("Idempotency-Key", o.IdempotencyKey())
	}
	caller := o.Caller()
	if how.stranger {
		caller = op.Stranger
	}
	request.Header.Set("Authorization", fmt.Sprint(caller, ".", c.turn.Load()))
	transport := c.prompt
	if how.stall > 0 {
		transport = c.sluggish
	}

	a := Attempt{Op: o, Sent: traffic.Now(), WallSent: wallNow(), Outcome: check.Unknown}
	response, err := transport.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		pause(c.working, how.stall)
		var answer []byte
		if answer, err = io.ReadAll(response.Body); err == nil {
			a.interpret(response, answer, how.stranger)
		}
	}
	if a.End, a.WallEnd = traffic.Now(), wallNow(); err != nil {
		a.Detail = err.Error()
		if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
			a.Outcome = check.Refused
		}
	}
	if how.stall > 0 && a.Outcome == check.OK {
		c.count("answers left unread for a while")
	}
	return c.record(a)
}

// interpret fills in what an answer says. No 5xx may have a cause that the app did not choose, but for a handler's time limit.
func (a *Attempt) interpret(response *http.Response, body []byte, stranger bool) {
	header, status := response.Header, response.StatusCode
	reason := header.Get("Sluice-Error")
	a.Release, _ = strconv.Atoi(header.Get("Sluice-Release")) // Zero stands for none.
	a.Replayed = header.Get("Sluice-Replayed") == "true"
	fromApp := reason == "" && a.Replayed == (a.Release == 0)
	at, err := strconv.ParseInt(header.Get(op.AtHeader), 10, 64)
	switch {
	case stranger && status == http.StatusUnauthorized && reason == "" && !a.Replayed:
		a.Outcome, a.Rejected = check.Refused, true
	case !stranger && status == http.StatusOK && fromApp && err == nil:
		a.Outcome, a.At, a.Result = check.OK, at, digest(body)
		return
	case strings.Contains(reason, "sqlite"): // No fault of a machine is the database's business.
		a.Outcome = check.Malformed
	case status == http.StatusServiceUnavailable && reason != "" && header.Get("Retry-After") != "":
		a.Outcome = check.Refused
	case status == http.StatusGatewayTimeout && reason != "":
		a.Outcome = check.Unknown
	case status == http.StatusInternalServerError && (!stranger && fromApp && string(body) == op.OnPurpose+"\n" || strings.Contains(reason, "ran out of time")):
		a.Outcome = check.AppError
	default:
		a.Outcome = check.Malformed
	}
	a.Detail = fmt.Sprintf("%d %s %.200q", status, reason, body)
}

// write sends an operation. One with a key is sent until its outcome is known, and sometimes once more, by its caller or a stranger.
func (c *client) write(o op.Op, random *rand.Rand) {
	how := manner{keyed: random.IntN(2) == 0}
	a := c.do(o, how)
	for tries := 1; how.keyed && tries < mostTries && (a.Outcome == check.Unknown || a.Outcome == check.Refused); tries++ {
		pause(c.ctx, retryPause)
		a = c.do(o, how)
	}
	if how.keyed && a.Outcome == check.OK && random.IntN(8) == 0 {
		pause(c.working, upTo(random, time.Second))
		c.do(o, manner{keyed: true, stranger: random.IntN(3) == 0})
	}
}

// awaitQuiet returns the journal's length once no timer or task is waiting, or the load's patience has run out.
func (c *client) awaitQuiet() (at int64) {
	for {
		a := c.do(c.newOp(op.Waiting), manner{})
		if a.Outcome == check.Malformed || a.Outcome == check.OK && a.Result == digest([]byte("0")) || !pause(c.ctx, retryPause) {
			return a.At
		}
	}
}

// answered makes one attempt to read. It leaves a malformed answer to the checker.
func (c *client) answered(kind op.Kind) error {
	if a := c.do(c.newOp(kind), manner{}); a.Outcome != check.OK && a.Outcome != check.Malformed {
		return errors.New(a.Detail)
	}
	return nil
}

// pause reports whether ctx lasted.
func pause(ctx context.Context, d time.Duration) bool {
	return clock.Sleep(ctx, clock.System(), d) == nil && ctx.Err() == nil
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}

// sluggishTransport has a small window, so that a stalled client soon holds up what is sent to it.
func sluggishTransport() *http.Transport {
	return &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return link.NoEOF(conn), conn.(*net.TCPConn).SetReadBuffer(64 << 10)
	}}
}
