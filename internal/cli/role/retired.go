package role

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// leaderPatience is the longest that a dead leader of the last version can delay a newcomer.
	leaderPatience = 3 * time.Second
	mostNamed      = 10
)

// checkNoneRetired keeps an upgrade from beginning while the cluster runs something that this version would cut off.
// It asks only a leader of the last version. Without one the cluster is stopped, or its upgrade is past this point.
func (p *process) checkNoneRetired(ctx context.Context) error {
	leader, err := record.Read[cluster.Leader](ctx, p.store, cluster.LeaderKey)
	if err != nil || leader.Value.Protocol != rpc.Protocol-1 {
		return nil //nolint:nilerr // The other checks judge the store.
	}
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	running, _ := admin.Processes.Call(ctx, admin.NewClient(p.cluster.Context([]string{leader.Value.AdminAddr}, nil)), admin.None{})
	return refuseRetired(running, p.self.Name)
}

// refuseRetired names the fleets and roles of build.Retired. The role that is called self is being replaced.
func refuseRetired(running []fleet.Process, self string) error {
	var names []string
	for _, p := range running {
		switch {
		case p.Build != build.Retired:
		case p.Fleet != "":
			names = append(names, "the app of "+p.Fleet)
		case p.Name != self:
			names = append(names, p.Role+" "+p.Name)
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) == 0 {
		return nil
	} else if more := len(names) - mostNamed; more > 1 {
		names = append(names[:mostNamed], fmt.Sprintf("%d more", more))
	}
	return fmt.Errorf("this version cannot run beside Sluice %s, which the cluster still has: %s. Start this role's last version again, and upgrade those to that first. "+
		"`sluice cluster forget` takes a role off the list that is gone for good", build.Retired, strings.Join(names, ", "))
}
