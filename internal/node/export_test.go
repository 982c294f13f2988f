package node

import "github.com/prometheus/client_golang/prometheus"

func CollectorOf(n *Node) prometheus.Collector { return collector{n} }

func WithApp(own, app prometheus.Gatherer) prometheus.Gatherer {
	return withApp{own, app, func() string { return "7" }}
}
