package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/program"
)

const (
	retryPause   = 100 * time.Millisecond
	probeTimeout = 2 * time.Second
	// firstPatience is for a cluster of which no controller has ever answered.
	firstPatience = 3 * time.Second
	// deposalCheck is how often a call under way looks for a newer leader than the one that it waits on.
	deposalCheck = 500 * time.Millisecond
	// directPatience is how long a client that has heard from a standby still waits for the leader itself.
	directPatience = 250 * time.Millisecond
)

var (
	errDeposed  = errors.New("another controller has taken over")
	errNoLeader = errors.New("no controller leads at the moment")
	errNoAnswer = errors.New("the leading controller did not answer in time, perhaps for lack of the store; a change may still take effect")
)

// Client calls whichever controller leads, or else one that forwards to it.
type Client struct {
	// Patience is how long a call goes on trying while no leader answers.
	Patience time.Duration
	rpc      *rpc.Client
	scheme   string
	context  cluster.Context
	// oneAddress says that the context file names only one, behind which there may be many controllers.
	oneAddress bool

	mu      sync.Mutex
	addrs   []string
	leader  leaderAt
	reached bool
	// previewDomain is as the leader has told it.
	previewDomain string
}

// leaderAt has the address at which this client reached the leader, which may not be the one that it announces.
type leaderAt struct {
	addr  string
	epoch uint64
	// unconfirmed and forwards are as in Leadership.
	unconfirmed, forwards bool
}

// NewClient returns a client of the cluster that a context file names.
func NewClient(c cluster.Context) *Client {
	return &Client{
		rpc: rpc.NewClient(c.Credentials), Patience: 30 * time.Second, scheme: c.Credentials.Scheme(), context: c,
		oneAddress: len(c.Admin) == 1, addrs: slices.Clone(c.Admin),
	}
}

// URL is where a fleet or preview is served, or empty if that is not known. A preview's is known once a call has been answered.
func (c *Client) URL(name string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.context.URL(address.NewDomains(cmp.Or(c.context.Domain, "localhost"), c.previewDomain).Host(name))
}

// Call sends in to the leader, and again to its successor if it fails or hangs.
func (e Endpoint[In, Out]) Call(ctx context.Context, c *Client, in In) (out Out, err error) {
	path := newCall(string(e))
	_, changes := any(in).(change)
	_, acts := any(in).(action)
	do := c.do
	if changes || acts {
		do = c.doOnce
	}
	err = do(ctx, func(ctx context.Context, addr string) (err error) {
		out, err = e.attempt(ctx, c, addr, path, in)
		return err
	})
	if changes && InDoubt(err) && !errors.Is(err, errNoAnswer) {
		err = fmt.Errorf("%w; the outcome is unknown, and `sluice events` shows a change that has taken effect", err)
	}
	return out, err
}

func (Endpoint[In, Out]) attempt(ctx context.Context, c *Client, addr, path string, in In) (Out, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.Patience+longPoll, errNoAnswer)
	defer cancel()
	out, err := rpc.Call[Out](ctx, c.rpc, addr, path, in)
	if err != nil && errors.Is(context.Cause(ctx), errNoAnswer) {
		return out, final{errNoAnswer}
	}
	return out, err
}

// Upload puts a program in the store, unless it is there.
func (c *Client) Upload(ctx context.Context, p program.Program) error {
	if has, err := HasProgram.Call(ctx, c, p.Digest); has || err != nil {
		return err
	}
	return c.upload(ctx, p.Digest, p.Compress)
}

func (c *Client) upload(ctx context.Context, digest string, compress func(io.Writer) error) error {
	var progress headway
	return c.do(ctx, func(ctx context.Context, addr string) error {
		body, compressed := io.Pipe()
		defer body.Close()
		go func() { compressed.CloseWithError(compress(compressed)) }()
		sent := &countedReader{Reader: body}
		err := c.post(ctx, addr, uploadPath+digest, sent)
		return progress.mark(sent.bytes.Load(), err)
	})
}

func (c *Client) post(ctx context.Context, addr, path string, body io.Reader) error {
	answer, err := c.rpc.Stream(ctx, addr, path, body)
	if err != nil {
		return err
	}
	return answer.Close()
}

// download copies an answer to w. Once that has begun, it is not tried again.
func download[In any](ctx context.Context, c *Client, path string, in In, w io.Writer) error {
	path = newCall(path)
	return c.do(ctx, func(ctx context.Context, addr string) error {
		answer, err := rpc.Open(ctx, c.rpc, addr, path, in)
		if err != nil {
			return err
		}
		defer answer.Close()
		if _, err := io.Copy(w, answer); err != nil {
			return final{err}
		}
		return nil
	})
}

// final marks an error after which an attempt must not be repeated.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// advanced marks the failure of an attempt that got further than any before it. The client's patience begins again.
type advanced struct{ error }

func (a advanced) Unwrap() error { return a.error }

// headway remembers how far the attempts at one transfer have got.
type headway struct{ furthest int64 }

// mark returns an attempt's error, as advanced if the attempt moved more bytes than any before it.
func (h *headway) mark(moved int64, err error) error {
	if err == nil || moved <= h.furthest {
		return err
	}
	h.furthest = moved
	return advanced{err}
}

// countedReader counts the bytes that pass. The transport may still read while the count is asked for.
type countedReader struct {
	io.Reader
	bytes atomic.Int64
}

func (r *countedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.bytes.Add(int64(n))
	return n, err
}

func isFinal(err error) bool {
	refusal, refused := errors.AsType[*rpc.Error](err)
	return refused && refusal.Status != http.StatusServiceUnavailable || errors.As(err, &final{})
}

// do repeats attempt until a leader has answered it.
func (c *Client) do(ctx context.Context, attempt func(ctx context.Context, addr string) error) error {
	var failingSince time.Time
	var said *rpc.Error
	for {
		leader, err := c.currentLeader(ctx)
		if err == nil {
			err = c.try(ctx, leader, attempt)
		}
		if err == nil || isFinal(err) {
			return err
		}
		if failingSince.IsZero() || errors.As(err, &advanced{}) {
			failingSince = time.Now()
		}
		c.mu.Lock()
		c.leader = leaderAt{}
		patience, addrs := c.Patience, strings.Join(c.addrs, ", ")
		if !c.reached {
			patience = min(patience, firstPatience)
		}
		c.mu.Unlock()
		if refusal, refused := errors.AsType[*rpc.Error](err); refused {
			said = refusal
		} else if said != nil && errors.Is(err, context.DeadlineExceeded) { // A leader without the store is slow now and then, which explains nothing.
			err = fmt.Errorf("%w; before that: %s", err, said.Message)
		}
		if time.Since(failingSince) >= patience {
			return fmt.Errorf("gave up on the controllers at %s after %s: %w", addrs, patience, err)
		}
		if err := clock.Sleep(ctx, clock.System(), retryPause); err != nil {
			return err
		}
	}
}

// try abandons the attempt if a newer leader appears: a frozen one keeps its connections open.
func (c *Client) try(ctx context.Context, leader leaderAt, attempt func(context.Context, string) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, clock.System(), deposalCheck) == nil {
			if c.hasBetter(ctx, leader) {
				cancel(errDeposed)
			}
		}
	}()
	return attempt(ctx, leader.addr)
}

// hasBetter reports whether a call that waits on leader should be sent elsewhere.
func (c *Client) hasBetter(ctx context.Context, leader leaderAt) bool {
	other, err := c.probe(ctx, leader)
	if err == nil && other.epoch > leader.epoch {
		return true
	}
	// A standby can freeze too. And a newer leader does not tell a revoked token of itself, but it alone can refuse one.
	return (err == nil && leader.forwards || isFinal(err)) && !c.leads(ctx, leader.addr)
}

func (c *Client) leads(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := c.ask(ctx, addr)
	return err == nil
}

func (c *Client) currentLeader(ctx context.Context) (leaderAt, error) {
	c.mu.Lock()
	leader := c.leader
	c.mu.Unlock()
	if leader.addr != "" {
		return leader, nil
	}
	leader, err := c.probe(ctx, leaderAt{})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leader = leader
	return leader, err
}

// probe asks every controller but one at once, and returns the first that is confirmed as the leader.
// If none is, it returns the newest that believes that it leads or forwards to the leader.
func (c *Client) probe(ctx context.Context, except leaderAt) (leaderAt, error) {
	c.mu.Lock()
	addrs := slices.DeleteFunc(slices.Clone(c.addrs), func(addr string) bool { return addr == except.addr && !c.oneAddress })
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type answer struct {
		leader leaderAt
		err    error
	}
	answers := make(chan answer, len(addrs))
	for _, addr := range addrs {
		go func() {
			leader, err := c.ask(ctx, addr)
			answers <- answer{leader, err}
		}()
	}
	err := errNoLeader
	var believers []leaderAt
	for range addrs {
		switch a := <-answers; {
		case a.err == nil && a.leader.forwards:
			if believers = append(believers, a.leader); !a.leader.unconfirmed {
				time.AfterFunc(directPatience, cancel)
			}
		case a.err == nil && !a.leader.unconfirmed:
			return a.leader, nil
		case a.err == nil:
			believers = slices.Insert(believers, 0, a.leader) // Of equals, the first is taken.
		case !isFinal(err) && !errors.As(err, new(unknownTimeError)):
			err = a.err
		}
	}
	if len(believers) > 0 {
		return slices.MaxFunc(believers, func(a, b leaderAt) int { return cmp.Compare(a.epoch, b.epoch) }), nil
	}
	return leaderAt{}, err
}

// ask fails unless a controller leads or forwards. From a standby, it learns the leader's address.
func (c *Client) ask(ctx context.Context, addr string) (leaderAt, error) {
	belief, err := rpc.Call[Leadership](ctx, c.rpc, addr, string(Leader), None{})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reached = c.reached || err == nil || errors.As(err, new(*rpc.Error))
	if belief.Leading || belief.Forwards {
		c.previewDomain = belief.PreviewDomain
	}
	found := leaderAt{addr, belief.Leader.Epoch, belief.Unconfirmed, belief.Forwards}
	if err != nil || belief.Leading || belief.Forwards && c.oneAddress { // From behind a tunnel, the leader's own address leads nowhere.
		return found, err
	}
	if named := belief.Leader.AdminAddr; named != "" && !slices.Contains(c.addrs, named) {
		c.addrs = append(c.addrs, named)
	}
	if belief.Forwards {
		return found, nil
	}
	if belief.UnknownTime != "" {
		return leaderAt{}, fmt.Errorf("%w: %w", errNoLeader, unknownTimeError(belief.UnknownTime))
	}
	return leaderAt{}, errNoLeader
}

// unknownTimeError is a controller's reason for not leading. It says more than any other controller's failure to answer.
type unknownTimeError string

func (e unknownTimeError) Error() string { return string(e) }
