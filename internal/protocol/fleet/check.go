package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/lazy"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/outbound"
)

var (
	// A name is one label of a host name.
	namePattern    = lazy.Regexp(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)
	envNamePattern = lazy.Regexp(`^[A-Za-z_][A-Za-z0-9_]*$`)
)

const nameRule = "want 1 to 63 lower-case letters, digits and hyphens, with no hyphen at either end"

// MaxEnvBytes bounds a release's settings and secrets, which are part of a record that every step rewrites.
const MaxEnvBytes = 64 << 10

// maxCellBytes is the largest that has been moved, restored, exported and backed up. See journal/cells-of-16-gib.md.
const maxCellBytes Bytes = 16 << 30

// CheckName reports why name cannot be that of a fleet, a preview within its fleet, or a token.
func CheckName(name string) error {
	if !namePattern().MatchString(name) {
		return invalid("%q is not a valid name: %s", name, nameRule)
	}
	return nil
}

// problem returns the first key whose value makes no sense, and why.
func (f File) problem() (key, problem string) {
	type rule struct {
		key   string
		holds bool
		want  string
	}
	atLeast := func(key string, value, least Bytes) rule {
		return rule{key, value >= least, "want at least " + least.String()}
	}
	const positive = "want more than zero"
	rollout, judge, scale, previews, limits := f.Rollout, f.Rollout.Thresholds, f.Autoscale, f.Previews, f.Limits
	rules := []rule{
		{"name", f.Name != "", "the fleet needs a name"},
		{"name", namePattern().MatchString(f.Name), nameRule},
		{"nodes.min", f.Nodes.Min >= 1, "want at least 1"},
		{"nodes.max", f.Nodes.Max >= f.Nodes.Min, fmt.Sprintf("want at least nodes.min, which is %d", f.Nodes.Min)},
		{"nodes.max", f.Nodes.Max <= MaxNodes, fmt.Sprintf("want at most %d", MaxNodes)},
		{"domains", len(f.Domains) <= maxDomains, fmt.Sprintf("want at most %d", maxDomains)},
		{"notify", len(f.Notify) <= maxReceivers, fmt.Sprintf("want at most %d", maxReceivers)},
		{"history", f.History >= 0 && f.History <= maxHistory, "want 0s to 366d"},
		{"rollout.compare", rollout.Compare == HoldOnDifference || rollout.Compare == ReportOnDifference, `want "report", or none to hold`},
		{"rollout.keepSamples", rollout.KeepSamples.For >= 0 && rollout.KeepSamples.For <= maxHistory, "want 0s to 366d"},
		{"rollout.canary", rollout.Canary > 0, positive},
		{"rollout.checks", len(rollout.Checks) <= maxChecks, fmt.Sprintf("want at most %d", maxChecks)},
		{"rollout.step", rollout.Width >= 1, "want at least 1"},
		{"rollout.surge", rollout.Surge == 0 || rollout.Surge >= rollout.Width, "want at least rollout.step"},
		atLeast("rollout.bytesPerSecond", cmp.Or(rollout.BytesPerSecond, 64<<10), 64<<10),
		{"rollout.thresholds.latencyRatio", judge.LatencyRatio >= 1, "want at least 1"},
		{"rollout.thresholds.minRequests", judge.MinRequests >= 1, "want at least 1"},
		{"rollout.thresholds.readyTimeout", judge.ReadyTimeout >= time.Second, "want at least 1s"},
		{"autoscale.cpu", scale.CPU > 0, positive},
		{"autoscale.memory", scale.Memory > 0, positive},
		{"autoscale.cells", scale.Cells > 0, positive},
		{"autoscale.queue", scale.Queue > 0, positive},
		{"previews.maxAwake", previews.MaxAwake >= 1, "want at least 1"},
		atLeast("previews.memory", previews.Memory, 64<<20),
		atLeast("previews.storage", previews.Storage, 64<<10),
		atLeast("previews.programs", previews.Programs, 64<<10),
		{"previews.idle", previews.Idle >= time.Second, "want at least 1s"},
		{"previews.maxTTL", previews.MaxTTL > 0, positive},
		{"previews.outbound", len(previews.Outbound) <= outbound.MaxEntries, fmt.Sprintf("want at most %d", outbound.MaxEntries)},
		atLeast("limits.memory", limits.Memory, 64<<20),
		atLeast("limits.disk", limits.Disk, 1<<20),
		atLeast("limits.storage", cmp.Or(limits.Storage, 64<<10), 64<<10),
		atLeast("limits.cell", limits.Cell, 64<<10),
		{"limits.cell", limits.Cell <= maxCellBytes, "want at most " + maxCellBytes.String()},
		atLeast("limits.body", limits.Body, 1<<10),
		atLeast("limits.message", limits.Message, 1<<10),
		{"limits.message", limits.Message <= launch.MaxMessageBytes, "want at most " + Bytes(launch.MaxMessageBytes).String()},
		{"limits.handler", limits.Handler >= time.Millisecond, "want at least 1ms"},
		{"limits.grace", limits.Grace >= 0 && limits.Grace <= time.Hour, "want 0s to 1h"},
		{"limits.sockets", limits.Sockets >= 1, "want at least 1"},
	}
	if want := urlProblem(f.Feed.URL); f.Feed.URL != "" {
		rules = append(rules, rule{"feed.url", want == "", want})
	}
	if key, want := f.frontDoorProblem(); want != "" {
		rules = append(rules, rule{key, false, want})
	}
	below := 0
	if key, want := f.Groups.problem(); want != "" {
		rules = append(rules, rule{key, false, want})
	}
	for i, stage := range rollout.Stages {
		if stage.Group != "" {
			want := groupStageProblem(stage, rollout.Stages[:i], f.Groups)
			rules = append(rules, rule{stageKey(i), want == "", want})
			continue
		}
		rules = append(rules, rule{stageKey(i), below < stage.Percent && stage.Percent < 100, fmt.Sprintf("want a share above %d%% and below 100%%", below)})
		below = stage.Percent
	}
	for i, check := range rollout.Checks {
		key, want := check.problem(rollout.Checks[:min(i, maxChecks)])
		rules = append(rules, rule{fmt.Sprintf("rollout.checks[%d]%s", i, key), want == "", want})
	}
	watchRule := func(key string, watch time.Duration) rule {
		want := rollout.watchProblem(watch)
		return rule{key, want == "", want}
	}
	rules = append(rules, watchRule("rollout.watch", rollout.Watch))
	for i, stage := range rollout.Stages {
		rules = append(rules, watchRule(stageKey(i)+".watch", stage.Watch))
	}
	for i, receiver := range f.Notify {
		key, want := receiver.problem(f.Notify[:min(i, maxReceivers)])
		rules = append(rules, rule{fmt.Sprintf("notify[%d]%s", i, key), want == "", want})
	}
	for i, domain := range f.Domains[:min(len(f.Domains), maxDomains)] {
		want := domainProblem(domain, f.Domains[:i])
		rules = append(rules, rule{fmt.Sprintf("domains[%d]", i), want == "", want})
	}
	for i, entry := range previews.Outbound {
		err := outbound.CheckEntry(entry)
		rules = append(rules, rule{fmt.Sprintf("previews.outbound[%d]", i), err == nil, fmt.Sprint(err)})
	}
	for _, name := range slices.Sorted(maps.Keys(f.Env)) {
		want := envProblem(name, f.Env[name])
		rules = append(rules, rule{"env." + name, want == "", want})
	}
	for _, r := range rules {
		if !r.holds {
			return r.key, r.want
		}
	}
	return "", ""
}

// envProblem never quotes the value, which may be a secret.
func envProblem(name, value string) string {
	switch {
	case !envNamePattern().MatchString(name):
		return "want a name of letters, digits and underscores that does not begin with a digit"
	case strings.HasPrefix(name, "SLUICE_"):
		return "names that begin with SLUICE_ are reserved"
	case strings.ContainsRune(value, 0):
		return "an environment variable cannot hold a NUL byte"
	}
	return ""
}

func (c Config) check() error {
	for name := range c.Env {
		if _, both := c.Secrets[name]; both {
			return invalid("%s cannot be both a setting and a secret: unset the one first", name)
		}
	}
	if size := c.size() + c.Shared.config().size(); size > MaxEnvBytes {
		return invalid("settings and secrets come to %s, and the limit is %s", Bytes(size), Bytes(MaxEnvBytes))
	}
	return nil
}
