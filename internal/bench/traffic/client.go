// Package traffic drives the notes app through gateways, as outside clients
// would, and records every request for package check.
package traffic

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/bench/check"
)

// Target is some cells of a fleet that runs the notes app. Nobody else may write to them.
type Target struct {
	// Gateways are addresses, as host:port. Requests take turns among them.
	Gateways []string `json:"gateways"`
	// HTTPS is nil if they speak plain HTTP.
	HTTPS *HTTPS `json:"https,omitempty"`
	// HTTP2, which needs HTTPS, has requests use that in place of HTTP/1.1.
	HTTP2 bool `json:"http2,omitempty"`
	// Host is the fleet's host name, such as notes.localhost.
	Host string `json:"host"`
	// The cells are named by Prefix and a number below Cells.
	Prefix string `json:"prefix"`
	Cells  int    `json:"cells"`
	// With Shares above one, this client has only the cells of one Share, counted from zero.
	Share  int `json:"share"`
	Shares int `json:"shares"`
	// Timeout ends the wait for an answer. The default is a minute.
	Timeout time.Duration `json:"timeout"`
}

func (t Target) owns(cell uint32) bool {
	return t.Shares <= 1 || int(scramble(uint64(cell))%uint64(t.Shares)) == t.Share
}

// Client makes and records requests. It is safe for concurrent use.
type Client struct {
	target Target
	pools  []*pool
	turn   atomic.Uint64
	// inUse is the Gateways of the load that is being sent.
	inUse atomic.Uint64
	// well has the gateways that pass their health checks, under a load with Failover.
	well atomic.Pointer[[]*pool]
	// counts holds the most notes that each cell is known to have.
	counts []atomic.Uint32
	warmth warmth
	recorder
}

// NewClient returns a client with an empty record.
func NewClient(t Target) *Client {
	t.Timeout = cmp.Or(t.Timeout, time.Minute)
	c := &Client{target: t, counts: make([]atomic.Uint32, t.Cells), warmth: warmth{until: map[uint32]check.Time{}}}
	for _, addr := range t.Gateways {
		c.pools = append(c.pools, newPool(addr, t))
	}
	return c
}

// Close drops the client's idle connections.
func (c *Client) Close() {
	for _, p := range c.pools {
		p.closeIdle()
	}
}

// Name returns a cell's name.
func (c *Client) Name(cell uint32) string { return c.target.Prefix + strconv.Itoa(int(cell)) }

func (c *Client) gateway() *pool {
	if well := c.well.Load(); well != nil && len(*well) > 0 {
		return (*well)[c.turn.Add(1)%uint64(len(*well))]
	}
	return c.pools[c.turn.Add(1)%cmp.Or(c.inUse.Load(), uint64(len(c.pools)))]
}

// Answer is a recorded attempt.
type Answer struct {
	check.Op
	From check.Server
}

// Err is nil if the attempt got the app's ordinary answer.
func (a Answer) Err() error {
	if a.Outcome == check.OK {
		return nil
	}
	return fmt.Errorf("cell %d: status %d: %s", a.Cell, a.Status, a.From.Error)
}

// Write makes one attempt to add a note of size bytes.
func (c *Client) Write(ctx context.Context, cell uint32, size int) Answer {
	return c.write(ctx, check.Op{Due: Now(), Cell: cell, Write: newWriteID()}, size, false)
}

// Read makes one attempt to read a cell's newest notes.
func (c *Client) Read(ctx context.Context, cell uint32) Answer {
	return c.read(ctx, c.newest(Now(), cell), "")
}

func (c *Client) newest(due check.Time, cell uint32) check.Op {
	return check.Op{Due: due, Cell: cell, After: max(c.counts[cell].Load(), 1) - 1, Limit: 4}
}

func (c *Client) write(ctx context.Context, op check.Op, size int, keyed bool) Answer {
	op.Kind = check.Write
	body := text(op.Write, max(size, minText))
	request := fmt.Appendf(make([]byte, 0, len(body)+192),
		"POST /%s/notes HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", c.Name(op.Cell), c.target.Host, len(body))
	if keyed {
		request = fmt.Appendf(request, "Idempotency-Key: %x\r\n", op.Write)
	}
	return c.attempt(ctx, op, append(append(request, "\r\n"...), body...))
}

// read adds moreQuery to the URL. The notes app ignores the parameters that only the agents app has.
func (c *Client) read(ctx context.Context, op check.Op, moreQuery string) Answer {
	return c.attempt(ctx, op, fmt.Appendf(nil,
		"GET /%s/notes?after=%d&limit=%d%s HTTP/1.1\r\nHost: %s\r\n\r\n", c.Name(op.Cell), op.After, op.Limit, moreQuery, c.target.Host))
}

func (c *Client) attempt(ctx context.Context, op check.Op, request []byte) Answer {
	op.Sent = Now()
	response, body, err := c.gateway().exchange(ctx, request, c.target.Timeout, &op.Connecting)
	op.End = Now()
	a := Answer{Op: op}
	var notes []check.Note
	if err != nil {
		a.noAnswer(err)
	} else {
		notes = a.interpret(response, body)
	}
	if a.Outcome == check.OK {
		c.learn(a.Cell, a.Seq)
	}
	c.add(a, notes)
	return a
}

func (c *Client) learn(cell, count uint32) {
	for known := c.counts[cell].Load(); known < count && !c.counts[cell].CompareAndSwap(known, count); {
		known = c.counts[cell].Load()
	}
}

func (a *Answer) noAnswer(err error) {
	a.Outcome = check.Unknown
	if errors.Is(err, errUnsent) {
		a.Outcome = check.Refused
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		err = fmt.Errorf("%s: %w", failure.Op, failure.Err) // Without the ports, like failures are one entry.
	}
	a.From.Error = err.Error()
}

type wireNote struct {
	Seq  uint32 `json:"seq"`
	Text string `json:"text"`
}

func (n wireNote) note() check.Note { return check.Note{Seq: n.Seq, Write: identify(n.Text)} }

// interpret fills in what an answer says, and returns its notes.
func (a *Answer) interpret(response *http.Response, body []byte) []check.Note {
	header, status := response.Header, response.StatusCode
	release, _ := strconv.ParseUint(header.Get("Sluice-Release"), 10, 32) // The checker minds a missing one.
	a.Status, a.Replayed = uint16(status), header.Get("Sluice-Replayed") == "true"
	a.From = check.Server{
		Node: header.Get("Sluice-Node"), Release: uint32(release), Version: header.Get("Notes-Version"), Error: header.Get("Sluice-Error"),
	}
	var answer struct {
		Seq   *uint32    `json:"seq"`
		Count *uint32    `json:"count"`
		Notes []wireNote `json:"notes"`
	}
	parsed := status < 300 && json.Unmarshal(body, &answer) == nil
	switch {
	case parsed && a.Kind == check.Write && status == http.StatusCreated && answer.Seq != nil:
		a.Seq = *answer.Seq
	case parsed && a.Kind == check.Read && status == http.StatusOK && answer.Count != nil && len(answer.Notes) <= maxPage:
		a.Seq = *answer.Count
		notes := make([]check.Note, len(answer.Notes))
		for i, n := range answer.Notes {
			notes[i] = n.note()
		}
		return notes
	case status == http.StatusServiceUnavailable && a.From.Error != "" && header.Get("Retry-After") != "":
		a.Outcome = check.Refused
	case status == http.StatusTooEarly && a.Kind == check.Read && release > 0:
		a.Outcome, a.From.Error = check.AppError, "a letter or a timer of the cell has not arrived"
	case status == http.StatusGatewayTimeout && a.From.Error != "":
		a.Outcome = check.Unknown
	case status >= 500 && (release > 0 || a.Replayed):
		a.Outcome, a.From.Error = check.AppError, cmp.Or(a.From.Error, "the app failed")
	default:
		a.Outcome, a.From.Error = check.Malformed, fmt.Sprintf("%s %.100q", a.From.Error, body)
	}
	return nil
}
