package supervisor

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	nodesMetric   = prometheus.NewDesc("sluice_host_nodes", "Nodes running on the host.", nil, nil)
	exitsMetric   = prometheus.NewDesc("sluice_host_node_exits_total", "Nodes that have exited.", []string{"cause", "preview"}, nil)
	memoryMetric  = prometheus.NewDesc("sluice_host_memory_free_bytes", "Memory left for nodes.", nil, nil)
	diskMetric    = prometheus.NewDesc("sluice_host_disk_free_bytes", "Disk space left for nodes.", nil, nil)
	confineMetric = prometheus.NewDesc("sluice_host_can_confine", "1 if the host can run previews.", nil, nil)
)

// exitKind is what exits are counted by.
type exitKind struct {
	cause   exitCause
	preview bool
}

// Describe implements prometheus.Collector.
func (s *Supervisor) Describe(to chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{nodesMetric, exitsMetric, memoryMetric, diskMetric, confineMetric} {
		to <- d
	}
}

// Collect implements prometheus.Collector.
func (s *Supervisor) Collect(to chan<- prometheus.Metric) {
	state := s.state()
	canConfine := 0.0
	if state.CannotConfine == "" {
		canConfine = 1
	}
	to <- prometheus.MustNewConstMetric(nodesMetric, prometheus.GaugeValue, float64(len(s.running())))
	to <- prometheus.MustNewConstMetric(memoryMetric, prometheus.GaugeValue, float64(state.MemoryFree))
	to <- prometheus.MustNewConstMetric(diskMetric, prometheus.GaugeValue, float64(state.DiskFree))
	to <- prometheus.MustNewConstMetric(confineMetric, prometheus.GaugeValue, canConfine)
	for _, cause := range []exitCause{retired, killed, crashed} {
		for _, preview := range []bool{false, true} {
			s.mu.Lock()
			count := s.exits[exitKind{cause, preview}]
			s.mu.Unlock()
			to <- prometheus.MustNewConstMetric(exitsMetric, prometheus.CounterValue, float64(count), string(cause), strconv.FormatBool(preview))
		}
	}
}
