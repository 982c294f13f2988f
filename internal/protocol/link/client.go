package link

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
)

// Silence is counted in ticks, not by the clock, so a gateway that was itself
// paused does not blame its nodes.
const (
	tick        = time.Second
	silentTicks = 10
	idleTicks   = 30
	dialTime    = 3 * time.Second
	// A node that has just been heard needs no ping. With sockets every link is busy, and a gateway has one to every node.
	// But the node must hear its gateway too, also while a long answer is all that crosses.
	pingAfter, mostUnpinged = tick * 3 / 4, 10
	// driftRatio is the inverse of how much slower than the gateway's a node's clock may run.
	driftRatio = 1000
)

var (
	errGoodbye  = errors.New("the node is stopping")
	errSilent   = errors.New("the node has stopped answering")
	errProtocol = errors.New("the gateway and the node have no protocol in common")
	errIdle     = errors.New("the link was closed while idle")
)

// Reserve returns once the memory that the caller has set aside for a long answer is bytes. Zero gives it back.
type Reserve func(ctx context.Context, bytes int64) error

// Client is a gateway's end of its links to one fleet's nodes: one connection
// for each node in use. It trusts nothing that a node sends to be well formed.
type Client struct {
	// Trusting lets nodes name others to connect to. Set it before the first call.
	Trusting bool
	// Doubt, unless nil, is standstill.Watch's. It is asked before each attempt for a node on this machine. Set it before the first call.
	Doubt func() time.Duration

	credentials rpc.Credentials
	// epoch is not moved by later steps of the wall clock.
	epoch epoch
	links sync.Map // From an address to its *link.
}

// NewClient returns a client for the nodes that have the credentials. Its links close when idle.
func NewClient(credentials rpc.Credentials) *Client {
	return &Client{credentials: credentials, epoch: epochOf(time.Now(), uptime.Now())}
}

type link struct {
	ready chan struct{}
	err   error // Set, or else wire is, before ready is closed.
	*wire
	lastCall atomic.Uint64
	heard    atomic.Int64 // When the last frame came, by uptime.
	// lead is how far the node's clock is ahead of ours, at the least.
	lead atomic.Int64
	// epoch is the node's.
	epoch epoch
	// near says that the node may share this machine's clocks.
	near bool
}

// Do makes one attempt. If ctx ends first, the outcome is Unknown or Unreached.
// The request's header must fit.
func (c *Client) Do(ctx context.Context, addr string, request *Request, reserve Reserve) *Response {
	l := c.link(addr)
	select {
	case <-l.ready:
	default:
		select {
		case <-l.ready:
		case <-ctx.Done():
			return &Response{Outcome: Unreached, Reason: "the node does not take connections"}
		}
	}
	if errors.Is(l.err, errProtocol) { // Waiting would not help.
		return refusal(l.err)
	} else if l.err != nil {
		return &Response{Outcome: Unreached, Reason: l.err.Error()}
	}
	if request.doubt = 0; l.near && c.Doubt != nil {
		request.doubt = c.Doubt()
	}
	response := l.do(ctx, request, reserve)
	if response.Outcome == Unknown && request.term == (term{dated: true}) { // It only asked for the age.
		return &Response{Outcome: Unreached, Reason: response.Reason}
	}
	return response
}

// Silence is how long ago the node at addr was last heard. It is long if there is no link.
func (c *Client) Silence(addr string) time.Duration {
	if l, ok := c.links.Load(addr); ok && l.(*link).heard.Load() != 0 {
		return uptime.Now() - time.Duration(l.(*link).heard.Load())
	}
	return silentTicks * tick
}

func (c *Client) link(addr string) *link {
	l, found := c.links.Load(addr)
	if !found {
		if l, found = c.links.LoadOrStore(addr, &link{ready: make(chan struct{})}); !found {
			go c.run(addr, l.(*link))
		}
	}
	return l.(*link)
}

func (c *Client) run(addr string, l *link) {
	authorized := http.Header{}
	defer c.credentials.KeepAuthorized(context.Background(), authorized, addr)()
	if l.err = l.connect(c.credentials, addr, authorized, c.epoch); l.err != nil {
		c.links.Delete(addr)
		close(l.ready)
		return
	}
	close(l.ready)
	go l.watch()
	err := c.read(l)
	c.links.Delete(addr)
	l.close(err)
}

func (l *link) connect(credentials rpc.Credentials, addr string, authorized http.Header, own epoch) error {
	ctx, cancel := context.WithTimeout(context.Background(), dialTime)
	defer cancel()
	err := l.connectAs(ctx, credentials, addr, authorized, own)
	if errors.Is(err, errUnproved) {
		credentials.Prove(ctx, addr) // The next connection is then accepted.
	}
	return err
}

func (l *link) connectAs(ctx context.Context, credentials rpc.Credentials, addr string, authorized http.Header, own epoch) error {
	conn, err := credentials.Dial(ctx, addr)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	in, hello, err := l.handshake(ctx, conn, authorized, own)
	if !stop() {
		return errSilent
	}
	if err != nil {
		_ = conn.Close()
		return err
	}
	l.wire = newWire(conn, in, uptime.Now)
	l.note(hello)
	l.lead.Add(int64(firstDoubt(time.Now(), l.epoch.at(l.nodeNow()))))
	return nil
}

var errUnproved = errors.New("the node wants proof of the store")

// handshake returns the node's side of conn, after its first frame.
func (l *link) handshake(ctx context.Context, conn net.Conn, authorized http.Header, own epoch) (io.Reader, frame, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node"+path, nil)
	if err != nil {
		return nil, frame{}, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}, wallHeader: {formatWall(own.at(uptime.Now()))}}
	maps.Copy(request.Header, authorized)
	if err := request.Write(conn); err != nil {
		return nil, frame{}, err
	}
	const handshakeBytes = 4096
	in := bufio.NewReader(io.LimitReader(conn, handshakeBytes))
	response, err := http.ReadResponse(in, request)
	if err != nil {
		return nil, frame{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := io.ReadAll(response.Body)
		cause := errors.New("the node refused the link")
		switch response.StatusCode {
		case http.StatusUpgradeRequired:
			cause = errProtocol
		case rpc.StatusUnproved:
			cause = errUnproved
		}
		return nil, frame{}, fmt.Errorf("%w: %s", cause, strings.TrimSpace(string(reason)))
	}
	hello, err := (&frameReader{in: in}).read()
	l.epoch, l.near = parseEpoch(response.Header, hello.stamp), isNear(response.Header, thisMachine())
	return io.MultiReader(io.LimitReader(in, int64(in.Buffered())), conn), hello, err
}

// note learns from a frame's arrival. The node read its clock before now, so
// an expiry that is converted with lead is never later than was meant.
func (l *link) note(f frame) {
	now := int64(uptime.Now())
	before := l.heard.Swap(now)
	lead := l.lead.Load() - (now-before)/driftRatio - 1
	if seen := int64(f.stamp) - now; f.kind != kindChunk && (seen > lead || before == 0) {
		lead = seen
	}
	l.lead.Store(lead)
}

// nodeNow is what the node's clock reads, at the least, unless it has stood still.
func (l *link) nodeNow() time.Duration { return time.Duration(l.lead.Load()) + uptime.Now() }

func (c *Client) read(l *link) error {
	frames := frameReader{in: l.in}
	for {
		f, err := frames.read()
		if err != nil {
			return err
		}
		switch l.note(f); f.kind {
		case kindPing:
		case kindGoodbye:
			return errGoodbye
		case kindHeir:
			if c.Trusting {
				c.link(string(f.body))
			}
		default:
			if err := l.deliver(f); err != nil {
				return err
			}
		}
	}
}

// watch closes a link that is unused, or whose node is silent while calls wait.
func (l *link) watch() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var heard int64
	var lastCall uint64
	for silent, idle, unpinged := 0, 0, 0; ; silent, idle, unpinged = silent+1, idle+1, unpinged+1 {
		select {
		case <-l.closed:
			return
		case <-ticker.C:
		}
		busy := l.busy()
		if now := l.heard.Load(); now != heard || !busy {
			heard, silent = now, 0
		}
		if now := l.lastCall.Load(); now != lastCall || busy {
			lastCall, idle = now, 0
		}
		switch {
		case silent >= silentTicks:
			l.close(errSilent)
		case idle >= idleTicks:
			l.close(errIdle)
		case busy && (uptime.Now()-time.Duration(heard) >= pingAfter || unpinged >= mostUnpinged):
			l.signal(kindPing, 0)
			unpinged = 0
		}
	}
}

func (l *link) do(ctx context.Context, request *Request, reserve Reserve) *Response {
	c := l.open(l.lastCall.Add(1), nil)
	defer l.forget(c)

	// The node's clock is read first. A suspension then either shortens Left, or comes too late to move the expiry.
	nodeNow := l.nodeNow()
	request.expected = nodeNow
	var expires time.Duration
	if request.Window != nil {
		expires = max(nodeNow+request.left(l.epoch.at(nodeNow)), 1)
	}
	body, err := l.send(ctx, c, expires, request)
	if err != nil {
		return &Response{Outcome: Unreached, Reason: err.Error()}
	}
	f, err := l.await(ctx, c)
	if err == nil && f.kind == kindPull {
		if err = l.pour(ctx, c, body); err == nil {
			f, err = l.await(ctx, c)
		}
	}
	if errors.Is(err, errGoodbye) {
		return &Response{Outcome: Unreached, Reason: err.Error()}
	}
	var response *Response
	if err == nil {
		response, err = l.receive(ctx, c, f, reserve)
	}
	if err != nil {
		l.signal(kindCancel, c.id)
		return &Response{Outcome: Unknown, Reason: "no answer from the node: " + err.Error()}
	}
	return response
}

func (l *link) receive(ctx context.Context, c *call, f frame, reserve Reserve) (*Response, error) {
	if f.size > chunkBytes {
		err := reserve(ctx, f.size)
		if err == nil {
			f.body, err = l.pull(ctx, c, f.size)
		}
		if err != nil {
			return nil, err
		}
	}
	return decodeResponse(f.head, f.body)
}
