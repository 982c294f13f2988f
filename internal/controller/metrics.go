package controller

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/fleet"
)

type metrics struct{ actions, failures, events, rollAnswers *prometheus.CounterVec }

func newMetrics() *metrics {
	counter := func(name, help string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: "sluice_controller_" + name, Help: help}, []string{"kind"})
	}
	return &metrics{
		actions:     counter("actions_total", "Actions that the planner asked for."),
		failures:    counter("action_failures_total", "Actions that failed or got no answer."),
		rollAnswers: counter("roll_call_nodes_total", "Nodes that were present at a roll call, or missing."),
		events:      counter("events_total", "Events of all fleets."),
	}
}

func gauge(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("sluice_"+name, help, labels, nil)
}

var (
	leaderGauge      = gauge("controller_leader", "Whether this controller leads.")
	storeGauge       = gauge("controller_store_answers", "Whether the store answers the leader.")
	reachableGauge   = gauge("host_reachable", "Whether the host's supervisor answers.", "host")
	slowGauge        = gauge("host_slow", "Whether the host is far worse than its peers, or on probation for that.", "host", "cause")
	waitGauge        = gauge("host_wait_p99_seconds", "A bound on how long 99% of the last seconds' requests to the host's nodes took at the gateways.", "host")
	cutOffGauge      = gauge("controller_gateway_cut_off", "Whether the gateway reaches no node while others do.", "gateway")
	slowGatewayGauge = gauge("controller_gateway_slow", "Whether the gateway answers far later than hosts and other gateways.", "gateway")
	previewsGauge    = gauge("fleet_previews", "Previews of the fleet.", "fleet", "state")
	phaseGauge       = gauge("fleet_phase", "Whether the fleet is in the phase.", "fleet", "phase")
	releaseGauge     = gauge("fleet_release", "The newest release.", "fleet")
	badGauge         = gauge("fleet_release_bad", "Whether the newest release was judged bad.", "fleet")
	damagedGauge     = gauge("fleet_damaged", "Whether a node has found stored data of the fleet missing or corrupt.", "fleet")
	heldGauge        = gauge("fleet_timers_held", "Whether timers and mail of the fleet wait for a restore, from its history or from a backup.", "fleet")
	feedLagGauge     = gauge("fleet_feed_lag_seconds", "The age of the oldest entry that the feed's consumer has yet to take.", "fleet")
	movedGauge       = gauge("fleet_moved_ratio", "The share of the key space that is on the newest release.", "fleet")
	sizeGauge        = gauge("fleet_size", "The nodes that the fleet is meant to have.", "fleet")
	unplacedGauge    = gauge("fleet_unplaced_nodes", "Nodes that the fleet needs and no host can take.", "fleet")
	zoneRiskGauge    = gauge("fleet_zone_risk_nodes", "Nodes that no host could take if the worst zone were lost.", "fleet")
	coveredGauge     = gauge("fleet_warm_copies_ratio", "The share of the key space that has an up-to-date copy on another host.", "fleet")
	nodesGauge       = gauge("fleet_nodes", "Nodes that serve cells.", "fleet", "release")
	unrelayedGauge   = gauge("fleet_nodes_without_relay", "Nodes that save alone, at a higher cost, since they can use no relay.", "fleet")
	cellsGauge       = gauge("fleet_cells", "Cells that nodes hold.", "fleet", "release")
	troubleGauge     = gauge("fleet_store_trouble", "Whether most of the fleet's hosts and the leader see that trouble with the store.", "fleet", "trouble")
	blockedGauge     = gauge("fleet_gate_blocked", "Whether the gate's condition is unmet.", "fleet", "condition")
)

// Describe implements prometheus.Collector. The metrics depend on which fleets exist, so it names none.
func (*Controller) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. Previews are only counted, so that they add no series.
func (c *Controller) Collect(out chan<- prometheus.Metric) {
	c.metrics.actions.Collect(out)
	c.metrics.failures.Collect(out)
	c.metrics.events.Collect(out)
	c.metrics.rollAnswers.Collect(out)
	set := func(desc *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
	}
	flag := func(desc *prometheus.Desc, on bool, labels ...string) {
		set(desc, map[bool]float64{true: 1}[on], labels...)
	}
	t, err := c.leading()
	if flag(leaderGauge, err == nil); err != nil {
		return
	}
	flag(storeGauge, t.Valid())
	hosts, _ := t.hosts.observe(nil)
	for _, h := range hosts {
		flag(reachableGauge, h.Silent == 0, h.Name)
		for _, cause := range []fleet.SlowCause{fleet.SlowProcessor, fleet.SlowDisk, fleet.SlowNetwork} {
			flag(slowGauge, h.Slow.Cause == cause, h.Name, string(cause))
		}
	}
	gateways, cutOff := t.routes.Following(), t.routes.Reach().CutOff
	for _, gateway := range cutOff {
		gateways[gateway] = nil
	}
	slow := t.gateways.slow()
	for gateway := range gateways {
		flag(slowGatewayGauge, slow[gateway] != "", gateway)
		flag(cutOffGauge, slices.Contains(cutOff, gateway), gateway)
	}
	for name, waits := range t.hosts.recentWaits() {
		set(waitGauge, waits.Quantile(0.99).Seconds(), name)
	}
	awake, asleep := map[string]float64{}, map[string]float64{}
	for _, f := range t.fleets() {
		if f.Progress.Asleep {
			asleep[f.Parent]++
		} else {
			awake[f.Parent]++
		}
	}
	for _, r := range t.runners() {
		if r.policy.Sleeps {
			continue
		}
		s := r.status()
		set(previewsGauge, awake[s.Name], s.Name, "awake")
		set(previewsGauge, asleep[s.Name], s.Name, "asleep")
		set(releaseGauge, float64(s.Release), s.Name)
		set(feedLagGauge, s.Feed.Lag.Seconds(), s.Name)
		set(movedGauge, s.Moved, s.Name)
		set(sizeGauge, float64(s.Size), s.Name)
		set(unplacedGauge, float64(s.Unplaced), s.Name)
		set(unrelayedGauge, float64(r.withoutRelay()), s.Name)
		set(zoneRiskGauge, float64(s.ZoneRisk.Nodes), s.Name)
		if s.WarmCopies != nil {
			set(coveredGauge, s.WarmCopies.Covered, s.Name)
		}
		flag(badGauge, s.Verdict != "", s.Name)
		flag(damagedGauge, r.hasDamage(), s.Name)
		flag(heldGauge, s.Loading != nil || len(r.restorer.Holding()) > 0, s.Name)
		for _, phase := range []fleet.Phase{fleet.Provisioning, fleet.Ready, fleet.RollingOut, fleet.Paused} {
			flag(phaseGauge, s.Phase == phase, s.Name, string(phase))
		}
		seen := r.storeTrouble()
		for _, trouble := range bucket.Troubles {
			flag(troubleGauge, trouble == seen, s.Name, string(trouble))
		}
		for _, condition := range s.Conditions {
			flag(blockedGauge, !condition.Met, s.Name, condition.Name)
		}
		for _, release := range s.Releases {
			set(nodesGauge, float64(release.Nodes), s.Name, strconv.Itoa(release.Release))
			set(cellsGauge, float64(release.Cells), s.Name, strconv.Itoa(release.Release))
		}
	}
}

func (r *runner) storeTrouble() bucket.Trouble {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.diagnosis.StoreTrouble().Trouble()
}
