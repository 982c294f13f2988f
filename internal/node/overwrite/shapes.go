package overwrite

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/cellops"
)

const shapePath = "/cells/shape"

var errNoGuide = errors.New("the file counts migrations that its cell's release lacks, and the node that has them did not answer")

// Shapes lets a node check an imported file against migrations that only a later release's nodes have.
type Shapes struct {
	kernel *kernel.Live
	peers  *rpc.Client
	// known has a celldb.Shape for each number of migrations that has been asked about.
	known sync.Map
}

// NewShapes asks other nodes through peers.
func NewShapes(k *kernel.Live, peers *rpc.Client) *Shapes { return &Shapes{kernel: k, peers: peers} }

// Mount answers other nodes.
func (s *Shapes) Mount(mux *http.ServeMux) { rpc.Handle(mux, shapePath, s.after) }

// after returns what the app's first migrations leave, or nil if it has fewer.
func (s *Shapes) after(ctx context.Context, migrations int) (celldb.Shape, error) {
	if migrations < 0 || migrations > len(s.kernel.App.Migrations) {
		return nil, nil
	}
	known, _ := s.known.Load(migrations)
	if shape, found := known.(celldb.Shape); found {
		return shape, nil
	}
	shape, err := s.kernel.Pool.ShapeAfter(ctx, s.kernel.App.Migrations[:migrations])
	if shape != nil {
		s.known.Store(migrations, shape)
	}
	return shape, err
}

// ahead returns nil if no node has so many migrations, and none is expected.
func (s *Shapes) ahead(ctx context.Context, terms cellops.ImportTerms, migrations int) (shape celldb.Shape, err error) {
	if terms.Guide != "" {
		shape, err = s.ask(ctx, terms.Guide, migrations)
	}
	if shape == nil && err == nil && terms.AwaitsGuide {
		return nil, errNoGuide
	}
	return shape, err
}

func (s *Shapes) ask(ctx context.Context, addr string, migrations int) (celldb.Shape, error) {
	ctx, cancel := context.WithTimeout(ctx, s.kernel.HandlerTime())
	defer cancel()
	shape, err := rpc.Call[celldb.Shape](ctx, s.peers, addr, shapePath, migrations)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", errNoGuide, err.Error())
	}
	return shape, nil
}
