//go:build linux

package faults

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// operation is something that an operator starts, and does not wait for.
type operation struct {
	name  string
	start func(*run, *rand.Rand)
}

var operations = []operation{
	{"rollout", func(r *run, random *rand.Rand) { r.try("deploy", notes, pick(random, r.good)) }},
	{"rollout to other hosts", func(r *run, random *rand.Rand) { r.try("deploy", notes, pick(random, r.good), "--replace-hosts") }},
	{"rollback", func(r *run, _ *rand.Rand) { r.try("rollback", notes) }},
	{"rollout, interrupted by a rollback", func(r *run, random *rand.Rand) {
		r.try("deploy", notes, pick(random, r.good))
		time.Sleep(upTo(random, time.Second))
		r.try("rollback", notes)
	}},
	{"bad release", func(r *run, random *rand.Rand) {
		r.try("deploy", notes, pick(random, r.bad), fmt.Sprint("--rollback-on-failure=", random.IntN(2) == 0))
	}},
	{"drain", func(r *run, random *rand.Rand) {
		r.undrain()
		r.try("drain", pick(random, r.Hosts).Name)
	}},
	{"resize", func(r *run, random *rand.Rand) {
		size := 2 + random.IntN(mostNodes-1)
		r.apply(r.fleetFile(size, size, "{}"))
	}},
	{"autoscaling by cells", func(r *run, random *rand.Rand) {
		r.apply(r.fleetFile(2, mostNodes, fmt.Sprintf("{cells: %d, shrinkAfter: 5s}", *cells/(1+random.IntN(mostNodes)))))
	}},
	// At so low an aim the fleet grows, and the ranges of hot cells keep splitting.
	{"autoscaling by CPU", func(r *run, _ *rand.Rand) { r.apply(r.fleetFile(2, mostNodes, "{cpu: 2%, shrinkAfter: 5s}")) }},
	{"deploy to a preview", func(r *run, random *rand.Rand) {
		r.try("preview", "create", notes, pick(random, previewNames), pick(random, r.good), previewTTL)
	}},
	{"create or delete a preview", func(r *run, random *rand.Rand) {
		if r.scratch = !r.scratch; r.scratch {
			r.try("preview", "create", notes, scratchPreview, pick(random, r.good))
		} else {
			r.try("preview", "delete", notes, scratchPreview, "--if-exists")
		}
	}},
}

const (
	mostNodes      = 6
	scratchPreview = "scratch"
	// A preview expires by the leader's wall clock, so it must outlast any error of that.
	previewTTL = "--ttl=7d"
	// commandPatience is how long the operator waits for a command that faults hold up.
	commandPatience = 10 * time.Second
)

func (r *run) fleetFile(least, most int, autoscale string) string {
	return fmt.Sprintf(`name: notes
strictReads: %t
nodes: {min: %d, max: %d}
autoscale: %s
rollout: {watch: 500ms}
previews: {idle: 1s}
limits: {memory: 512MiB, cores: 1, handler: 10s}
`, r.strictReads, least, most, autoscale)
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}

// try runs a command that may well fail. It may take effect all the same.
func (r *run) try(args ...string) {
	r.attempt(func(ctx context.Context) error {
		_, err := r.Rig.Run(ctx, args...)
		return err
	})
}

func (r *run) apply(file string) {
	r.attempt(func(ctx context.Context) error { return r.Rig.Apply(ctx, file) })
}

func (r *run) attempt(command func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), commandPatience)
	defer cancel()
	if err := command(ctx); err != nil {
		logf(r.t, "  %.200s", err)
	}
}

func (r *run) undrain() {
	r.attempt(func(ctx context.Context) error {
		hosts, err := admin.Hosts.Call(ctx, r.Admin, admin.None{})
		for _, host := range hosts {
			if host.Drained {
				r.try("undrain", host.Name)
			}
		}
		return err
	})
}

func (r *run) buildReleases(app string, flaws []string) {
	for _, version := range []string{"v1", "v2"} {
		r.good = append(r.good, build(r.t, app, rig.Notes{Version: version}.LinkerFlags()))
	}
	for _, flaw := range flaws {
		program := build(r.t, app, rig.Notes{Version: "bad", Fault: flaw}.LinkerFlags())
		content, err := os.ReadFile(program)
		if err != nil {
			r.t.Fatal(err)
		}
		r.bad, r.badDigests = append(r.bad, program), append(r.badDigests, fmt.Sprintf("%x", sha256.Sum256(content)))
	}
}

func isDoubt(d compare.Difference) bool { return d.Path != "" }

func lacksOnlySamples(c *fleet.Comparison) bool {
	return !c.Differs() && !slices.ContainsFunc(c.Differences, isDoubt) && strings.HasPrefix(c.Unfinished, "no node has a sample of ")
}

var errUnsettled = errors.New("the newest release needed the operator")

// tend returns the fleet's status, having done what only an operator can: get it past a verdict, or past the loss of samples.
func (r *run) tend(ctx context.Context) (fleet.Status, error) {
	s, err := status(ctx, r.Lab, notes)
	// A route that only a lost node had a sample of waits for a person. A wait for any other reason is still a failure to converge.
	if c := s.Rollout.Comparison; s.AwaitsAcceptance && lacksOnlySamples(c) && r.hasLostANode() {
		r.count(outcomes, "samples lost in a comparison")
		logf(r.t, "  release %d waits: %v", s.Release, c)
		r.try("rollout", "accept", notes, "--if-release", fmt.Sprint(s.Release))
		return s, errUnsettled
	}
	if err != nil || s.Verdict == "" && !s.Done {
		return s, err
	}
	description, err := admin.Describe.Call(ctx, r.Admin, admin.Ref{Fleet: notes})
	at := slices.IndexFunc(description.History, func(made admin.Release) bool { return made.Release == s.Release })
	if err != nil || at < 0 {
		return s, errors.Join(err, errUnsettled)
	}
	switch newest := description.History[at]; {
	case !slices.Contains(r.badDigests, newest.Digest) && s.Verdict == "":
		return s, nil
	case !slices.Contains(r.badDigests, newest.Digest):
		// A fault that strikes only the canary cannot always be told from a flaw of its release.
		r.count(outcomes, "healthy release judged bad")
		logf(r.t, "  healthy release %d was judged bad: %s", s.Release, s.Verdict)
		r.try("rollout", "resume", notes, "--force", "--verdict", fmt.Sprint(s.Seen.Verdicts))
	case s.Done:
		// Faults can keep all traffic from a release until it is on every cell.
		r.count(outcomes, "bad release reached every cell")
		logf(r.t, "  bad release %d reached every cell", s.Release)
		r.try("deploy", notes, r.good[0])
	case newest.RollbackOnFailure:
	case s.Release%2 == 0:
		r.try("rollback", notes)
	default:
		r.try("deploy", notes, r.good[0])
	}
	return s, errUnsettled
}
