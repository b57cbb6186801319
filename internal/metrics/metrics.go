// Package metrics reports figures to Prometheus as they are at the moment of a scrape, so that the
// hot paths keep plain counters and know nothing of it.
package metrics

import "github.com/prometheus/client_golang/prometheus"

// Collector is a function that reports figures.
type Collector func(Sink)

// Describe implements prometheus.Collector. Describing nothing lets the set of figures vary.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(out chan<- prometheus.Metric) { c(out) }

// MaxKeys is how many API keys a node reports on. It takes those that have used most.
const MaxKeys = 1000

// Sink takes figures. Names get the prefix "driftproof_", and labels are pairs of name and value.
type Sink chan<- prometheus.Metric

func describe(name, help string, labels []string) *prometheus.Desc {
	pairs := prometheus.Labels{}
	for i := 0; i+1 < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("driftproof_"+name, help, nil, pairs)
}

// Gauge reports a value that can go down.
func (s Sink) Gauge(name, help string, v float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, v)
}

// Flag reports a gauge that is 1 or 0.
func (s Sink) Flag(name, help string, set bool, labels ...string) {
	if set {
		s.Gauge(name, help, 1, labels...)
	} else {
		s.Gauge(name, help, 0, labels...)
	}
}

// Counter reports a count that only grows.
func (s Sink) Counter(name, help string, v uint64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(v))
}

// Histogram reports counts[i] values up to bounds[i] and above the bound before. One more count is of the values above all bounds.
func (s Sink) Histogram(name, help string, bounds []float64, counts []uint64, sum float64, labels ...string) {
	buckets, total := map[float64]uint64{}, uint64(0)
	for i, n := range counts {
		if total += n; i < len(bounds) {
			buckets[bounds[i]] = total
		}
	}
	s <- prometheus.MustNewConstHistogram(describe(name, help, labels), total, sum, buckets)
}
