package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/migration"
)

// The endpoints that move a fleet's cells out or in, a range at a time.
const (
	GetLayout Endpoint[Ref, Layout] = "/v1/backup/layout"

	restoreMark Endpoint[Ref, fleet.RestoreMark] = "/v1/backup/restore-mark"

	readRangePath  = "/v1/backup/read"
	writeRangePath = "/v1/backup/write"
)

// holderCheck is how often a stream looks whether its node still holds the range. A frozen one keeps its connections open.
const holderCheck = time.Second

// Layout says where a fleet's cells are, and what they may have had.
type Layout struct {
	ID string `json:"id"`
	// Fork is as in fleet.Fleet.
	Fork       string           `json:"fork,omitempty"`
	Created    time.Time        `json:"created,omitzero"`
	Migrations migration.Ledger `json:"migrations"`
	// Unended has those of the holders' migrations that do not say where they end.
	Unended migration.Unended `json:"unended,omitempty"`
	// Holders has each node's ranges. With Damaged, they cover every cell.
	Holders map[string][]keyspace.Range `json:"holders"`
	Damaged cellops.Damaged             `json:"damaged,omitempty"`
	// Loading is the ID of the backup whose restore has begun and not ended, if there is one.
	Loading string `json:"loading,omitempty"`
	// At is the time by the cluster's clock.
	At time.Time `json:"at,omitzero"`
	// FixedTimes says that new cells store times in the fixed form.
	FixedTimes bool `json:"fixedTimes,omitempty"`
}

// Lineage is fleet.Lineage.
func (l Layout) Lineage() string { return fleet.Lineage(l.ID, l.Fork) }

// ForSweep is a sweep.Job's Layout, for a command whose visits go through the leader. That finds each range's present holder.
func (l Layout) ForSweep() sweep.Layout {
	layout := sweep.Layout{Stranded: l.Damaged}
	for name, ranges := range l.Holders {
		layout.Holders = append(layout.Holders, sweep.Holder{Node: lease.Node{Name: name}, Ranges: ranges})
	}
	return layout
}

type rangeRead struct {
	Ref
	Pin
	cellops.RangeQuery
}

type rangeWrite struct {
	Ref
	Pin
	span  keyspace.Range
	terms cellops.WriteTerms
}

// Transfer is one backup or one restore of a fleet. Its calls outlast the loss of a node or of the leader.
type Transfer struct {
	client *Client
	ref    Ref
	pin    Pin
	call   string
	// key has each cell take its file once. ofLoad says that it is a load's.
	key    string
	ofLoad bool
	// These are as in cellops.WriteTerms.
	asOf         int64
	keepsEntries bool
	resumed      bool
}

// Transfer returns one for the fleet that has this name and ID.
func (c *Client) Transfer(name, id string) Transfer {
	call := rand.Text()[:12]
	return Transfer{client: c, ref: Ref{name}, pin: Pin{id}, call: call, key: call}
}

// AsOf returns the transfer for the cells of a backup that began at some time.
func (t Transfer) AsOf(began time.Time) Transfer {
	t.asOf = began.Unix()
	return t
}

// KeepingEntries returns the transfer for cells in which entries of the feed wait.
func (t Transfer) KeepingEntries() Transfer {
	t.keepsEntries = true
	return t
}

// Resuming returns the transfer for a load that an earlier command began.
func (t Transfer) Resuming() Transfer {
	t.resumed = true
	return t
}

// Read calls see with a range's cells as a stream of parcels, and again from the start if the stream is cut.
func (t Transfer) Read(ctx context.Context, q cellops.RangeQuery, see func(io.Reader) error) error {
	var progress headway
	return asSplit(t.client.do(ctx, func(ctx context.Context, addr string) error {
		answer, err := rpc.Open(ctx, t.client.rpc, addr, readRangePath+"?"+callParameter+"="+t.call, rangeRead{t.ref, t.pin, q})
		if err != nil {
			return err
		}
		defer answer.Close()
		received := &countedReader{Reader: answer}
		stream := &watchedReader{Reader: received}
		if err = see(stream); err != nil && !stream.failed {
			return final{err}
		}
		return progress.mark(received.bytes.Load(), err)
	}))
}

// Layout returns the fleet's as it is by now.
func (t Transfer) Layout(ctx context.Context) (Layout, error) {
	layout, err := GetLayout.Call(ctx, t.client, t.ref)
	if err == nil && layout.ID != t.pin.ID {
		err = errors.New("the fleet has been deleted and made again")
	}
	return layout, err
}

// RestoreMark returns the fleet's.
func (t Transfer) RestoreMark(ctx context.Context) (fleet.RestoreMark, error) {
	return restoreMark.Call(ctx, t.client, t.ref)
}

// watchedReader tells a stream's failure from its reader's.
type watchedReader struct {
	io.Reader
	failed bool
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	// A failure may come together with the last bytes. The end of the stream counts only once more is wanted.
	if err != nil && (n == 0 || !errors.Is(err, io.EOF)) {
		r.failed = true
	}
	return n, err
}

// Write sends cells of one range, as the stream of parcels that fill writes, again if need be. Each cell takes its file once.
func (t Transfer) Write(ctx context.Context, span keyspace.Range, replace bool, fill func(io.Writer) error) error {
	query := cellops.WriteTerms{Key: t.key, Replace: replace, OfLoad: t.ofLoad, AsOf: t.asOf, KeepsEntries: t.keepsEntries, Resumed: t.resumed}.Query()
	var progress headway
	err := t.client.do(ctx, func(ctx context.Context, addr string) error {
		answer, err := t.upload(ctx, addr, writeRangePath, query, span, &progress, fill)
		if err != nil {
			return err
		}
		return answer.Close()
	})
	if refusalStatus(err) == http.StatusPreconditionFailed {
		return ErrLoadOver
	}
	return asSplit(err)
}

// upload makes one attempt at sending what fill writes to a range's holder, and returns the answer. It adds to the query.
func (t Transfer) upload(ctx context.Context, addr, path string, query url.Values, span keyspace.Range, progress *headway, fill func(io.Writer) error) (io.ReadCloser, error) {
	query.Set("fleet", t.ref.Fleet)
	query.Set("id", t.pin.ID)
	query.Set("range", strconv.FormatUint(uint64(span), 10))
	query.Set(callParameter, t.call)
	body, w := io.Pipe()
	filled := make(chan error, 1)
	go func() {
		err := fill(w)
		w.CloseWithError(err)
		filled <- err
	}()
	sent := &countedReader{Reader: body}
	answer, err := t.client.rpc.Stream(ctx, addr, path+"?"+query.Encode(), sent)
	body.Close()
	if own := <-filled; err != nil && own != nil && !errors.Is(own, io.ErrClosedPipe) {
		return nil, final{own}
	}
	return answer, progress.mark(sent.bytes.Load(), err)
}

func asSplit(err error) error {
	if refusalStatus(err) == http.StatusGone {
		return sweep.ErrSplit
	}
	return err
}

func parseRangeWrite(r *http.Request) rangeWrite {
	query := r.URL.Query()
	span, _ := strconv.ParseUint(query.Get("range"), 10, 64) // No node holds range zero.
	return rangeWrite{Ref{query.Get("fleet")}, Pin{query.Get("id")}, keyspace.Range(span), cellops.ParseWrite(query)}
}

func (s *server) mountBackup() {
	s.mountBackupMail()
	s.mountBackupLoad()
	s.mountBackupReceipts()
	serve(s, GetLayout, looks(Admin), s.layout)
	serve(s, restoreMark, looks(Admin), s.restoreMark)
	serveStream(s, readRangePath, touches(Admin, "backup create"), func(ctx context.Context, r rangeRead, w io.Writer) error {
		return s.atRange(ctx, r.Fleet, r.Pin, r.Range, func(ctx context.Context, n cellops.Node) error {
			parcels, err := n.ReadRange(ctx, r.RangeQuery)
			if err != nil {
				return err
			}
			defer parcels.Close()
			_, err = io.Copy(w, parcels)
			return err
		})
	})
	serveUpload(s, writeRangePath, touches(Admin, "backup restore"), cellsPatience, parseRangeWrite, func(ctx context.Context, r rangeWrite, parcels io.Reader) error {
		if f, err := s.Controller.Fleet(r.Fleet); err == nil && r.terms.OfLoad && f.LoadKey() != r.terms.Key {
			return &rpc.Error{Status: http.StatusPreconditionFailed, Message: ErrLoadOver.Error()}
		}
		return s.atRange(ctx, r.Fleet, r.Pin, r.span, func(ctx context.Context, n cellops.Node) error {
			return n.WriteCells(ctx, r.terms, parcels)
		})
	})
}

// transferClient refuses a preview, whose node may send anything at any length.
func (s *server) transferClient(ctx context.Context, name string, pin Pin) (*rpc.Client, error) {
	if f, err := s.Controller.Fleet(name); err == nil && f.Parent != "" {
		return nil, invalid("a preview has no backups, and takes no command for all its cells: query, export or import them one at a time")
	}
	f, err := s.fleetWithCells(ctx, name)
	if err != nil {
		return nil, err
	}
	client := s.transfers.share(ctx, f.ID, func() *rpc.Client { return rpc.NewClient(s.Cluster.Credentials(cluster.Nodes(f.ID))) })
	return client, s.checkPin(pin, name) // The client can reach only the fleet that had the name just now.
}

func (s *server) layout(ctx context.Context, r Ref) (Layout, error) {
	if _, err := s.transferClient(ctx, r.Fleet, Pin{}); err != nil {
		return Layout{}, err
	}
	holders, err := s.Controller.Holders(ctx, r.Fleet)
	damaged, partial := errors.AsType[cellops.Damaged](err)
	if err != nil && !partial {
		return Layout{}, err
	}
	held, byNode := sweep.NewSet(), map[string][]keyspace.Range{}
	for span := range damaged {
		held.Add(span)
	}
	for span := range holders {
		held.Add(span)
	}
	for span, node := range holders {
		if span == keyspace.Root || !held.Covers(span.Parent()) {
			byNode[node.Name] = append(byNode[node.Name], span)
		}
	}
	if !held.HasAll(sweep.Everywhere) {
		return Layout{}, tryAgain("some cells have no node")
	}
	f, err := s.Controller.Fleet(r.Fleet)
	layout := Layout{ID: f.ID, Fork: f.Fork, Created: f.Created, Migrations: f.Progress.Migrations, Holders: byNode, Damaged: damaged, At: s.now(), FixedTimes: f.HasFixedTimes()}
	layout.Unended = s.unended(r.Fleet)
	if f.Loading != nil {
		layout.Loading = f.Loading.Backup
	}
	return layout, err
}

func (s *server) unended(name string) (all migration.Unended) {
	restores, err := s.Controller.Restorer(name)
	if err != nil { // The fleet or the lead has gone, so nothing can be restored.
		return nil
	}
	for _, n := range restores.Fleet.Nodes().Live {
		if len(n.Ranges) > 0 {
			all = append(all, n.Unended...)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (s *server) restoreMark(ctx context.Context, r Ref) (fleet.RestoreMark, error) {
	restores, err := s.Controller.Restorer(r.Fleet)
	if err != nil {
		return fleet.RestoreMark{}, err
	}
	mark, err := restores.Mark(ctx)
	if err != nil {
		return mark, tryAgain(err.Error())
	}
	return mark, nil
}

// atRange calls a range's holder, for as long as that is what the node is.
func (s *server) atRange(ctx context.Context, name string, pin Pin, span keyspace.Range, call func(context.Context, cellops.Node) error) error {
	if !span.Valid() {
		return invalid("there is no range %s", span)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, err := s.transferClient(ctx, name, pin)
	if err != nil {
		return err
	}
	holders, err := s.Controller.Holders(ctx, name, span)
	if err != nil {
		return err
	}
	whole, holder, held := keyspace.Lookup(holders, span.First(), span.Depth())
	if !held {
		return &rpc.Error{Status: http.StatusGone, Message: sweep.ErrSplit.Error()}
	} else if whole != span {
		return tryAgain("this leader has yet to hear that the range was split")
	}
	ctx, stop := s.whileHolds(ctx, name, holder, span)
	defer stop()
	return fromNode(holder.Name, call(ctx, cellops.Node{Client: client, Addr: holder.Addr}))
}
