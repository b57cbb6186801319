package metrics

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestDurationsAreReportedInCumulativeBuckets(t *testing.T) {
	var h Durations
	h.Observe(-time.Second, 1)
	h.Observe(time.Millisecond, 2)
	h.Observe(time.Millisecond+time.Microsecond, 4)
	h.Observe(time.Minute, 8)
	registry := prometheus.NewRegistry()
	registry.MustRegister(Collector(func(m Sink) { m.Durations("wait_seconds", "Waits.", &h) }))
	families, err := registry.Gather()
	if err != nil || len(families) != 1 || families[0].GetName() != "driftproof_wait_seconds" {
		t.Fatalf("gathered %v, %v", families, err)
	}
	got := families[0].GetMetric()[0].GetHistogram()
	if got.GetSampleCount() != 15 || got.GetSampleSum() != 480.006004 {
		t.Errorf("the count is %d and the sum %v", got.GetSampleCount(), got.GetSampleSum())
	}
	want := map[float64]uint64{.00025: 1, .0005: 1, .001: 3}
	for _, b := range got.GetBucket() {
		if n, low := want[b.GetUpperBound()]; low && b.GetCumulativeCount() != n || !low && b.GetCumulativeCount() != 7 {
			t.Errorf("%d lie within %v s", b.GetCumulativeCount(), b.GetUpperBound())
		}
	}
}
