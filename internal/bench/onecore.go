package bench

import (
	"context"
	"errors"
	"math"
	"strings"

	"sluice.dev/sluice/internal/bench/rig"
)

// rateGrowth is the ratio of each rate that oneCore tries to the one before.
const rateGrowth = 1.1

// oneCore reports the last rate that counts. If the first does not, it reports that one, with its misses.
func (s *session) oneCore(ctx context.Context, r *Result) (err error) {
	processes, err := s.cli.Processes(ctx)
	if err != nil {
		return err
	}
	release, err := rig.ShareCore(append(processes, s.unlisted...), func(p rig.Process) bool { return p.Role == "gateway" || p.Role == "node" })
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, release()) }()
	for load := s.load(); ; load.Rate = math.Ceil(load.Rate * rateGrowth) {
		tried := Result{Step: r.Step}
		if err := s.hold(ctx, &tried, load); err != nil {
			return err
		}
		figure := Report{Results: []Result{tried}}.Figure
		s.sayf("A request took %.0f µs in the gateway and %.0f µs in the node, and p99.9 was %s ms", figure("gateway_us"), figure("node_us"), rounded(figure("p999_ms")))
		if len(tried.Misses) == 0 || load.Rate == s.Rate {
			*r = tried
		}
		if len(tried.Misses) > 0 {
			s.sayf("That was too many: %s", strings.Join(tried.Misses, "; "))
			return nil
		}
	}
}
