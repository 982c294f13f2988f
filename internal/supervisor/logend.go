package supervisor

import (
	"context"
	"path/filepath"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/launch"
)

// logEndEvery, with a watch's wait, is far less than it takes to give up a node that hangs.
const logEndEvery = 250 * time.Millisecond

// followLogEnd keeps logNext fresh, so that a watch need not wait for the disk, nor a failover for this host.
func (n *node) followLogEnd(ctx context.Context) {
	for clock.Sleep(ctx, clock.System(), logEndEvery) == nil {
		n.readLogEnd()
	}
}

// readLogEnd reads a confined node's box too. That node can put no link or pipe in its place, and a false number harms only its own preview.
func (n *node) readLogEnd() {
	n.logNext.Store(max(n.logNext.Load(), launch.ReadLogNext(n.home.data(), filepath.Base(string(n.home)))))
}
