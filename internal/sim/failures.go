package sim

import (
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// keepsFailing reports whether a release's program cannot serve, and has shown
// that often enough for a controller to know: by two crashes, or three failed starts.
func (c *controlled) keepsFailing(r fleet.Release) bool {
	var crashes, misstarts int
	c.set(func() {
		misstarts = c.refusedStarts[r.Number]
		for _, n := range c.nodes {
			switch {
			case n.listing.FleetID != fleetID || n.digest != r.Digest:
			case n.Release != r.Number && r.RollbackTo == 0: // A rollback may take over nodes that already run its program.
			case n.program == unready, n.program == abort && n.Dead():
				misstarts++
			case n.listing.Exited && !n.listing.Killed:
				crashes += min(int(n.traffic.Requests), 1)
			}
		}
	})
	return c.cannotServe(r.Digest) && (crashes >= 2 || misstarts >= 3)
}

// hasLasted reports whether a node lives, and has outlived those of a crash loop.
func (c *controlled) hasLasted(name string) bool {
	n := c.node(name)
	return n != nil && !n.Dead() && c.Now()-n.born >= 30*time.Second
}
