package lab

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

func TestUsageIsReportedForAnEventAndForEachEnd(t *testing.T) {
	r := &run{scenario: load(t, "small.toml", "duration=6s")}
	out := &report.Report{First: report.Stretch{Seconds: 1}, Last: report.Stretch{Seconds: 1}}
	for second := range 6 {
		out.Timeline = append(out.Timeline, report.Second{Confirmed: 250_000, Leader: 2})
		r.usages = append(r.usages, &usage{
			Second: second, ServerCPU: map[uint64]float64{1: float64(second), 2: 2}, GatewayCPU: 3, FleetCPU: 4, ReadersCPU: 1,
			HostCPU: 32, StolenCPU: 8, CrossZoneBytes: 75_000_000, Packets: 750_000,
		})
	}
	r.fillUsage(out)
	if want := (report.CPU{Servers: 18, Leader: 8, Gateways: 12, Fleet: 16, Readers: 4}); out.CPU != want {
		t.Errorf("the CPU for an event is %+v, want %+v", out.CPU, want)
	}
	if out.First.CPU.Servers != 8 || out.Last.CPU.Servers != 28 || out.Last.ConfirmedPerS != 250_000 {
		t.Errorf("the first second is %+v, and the last %+v", out.First, out.Last)
	}
	if want := []report.OneServer{{ID: 1, Cores: 2.5, StealPercent: 25}, {ID: 2, Cores: 2, StealPercent: 25}}; !slices.Equal(out.Server.Each, want) {
		t.Errorf("the servers used %+v, want %+v", out.Server.Each, want)
	}
	if s := out.Server; out.Setup.StealPercent != 25 || s.CrossZoneBytesPerEvent != 300 || s.PacketsPerEvent != 3 || s.FleetCores != 5 || s.CPUMicrosPerEvent != 30 {
		t.Errorf("steal is %v%%, and the rest %+v", out.Setup.StealPercent, s)
	}
}
