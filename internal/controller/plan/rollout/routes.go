package rollout

import (
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/paths"
)

// knowsNoRoutes withholds every cell from a release with routes. No operator can overrule it.
type knowsNoRoutes struct{ node string }

func (k knowsNoRoutes) String() string {
	return k.node + " cannot serve routes, since its program or its supervisor is of Sluice 0.5.0: upgrade the supervisors and rebuild the app, or remove that key"
}

// cannotRoute looks at a node of the newest release that has reported.
func cannotRoute(f *diagnose.Fleet, n *node) *knowsNoRoutes {
	if len(f.Newest.Config.Routes) == 0 || n.Report.Protocol >= paths.Since && !n.Report.OldGuests {
		return nil
	}
	return &knowsNoRoutes{n.Name}
}
