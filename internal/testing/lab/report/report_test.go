package report

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestFixedNamesAreThere(t *testing.T) {
	numbers := new(Report).Numbers()
	for field := range strings.FieldsSeq(`offered confirmed unconfirmed confirmed_per_s wait_ms.p50 wait_ms.p99 wait_ms.p999 wait_ms.max
		hot_wait_ms.p999 healthy_wait_ms.max longest_gap_ms elections generator_lag_ms.p99 acquire_all_s healthy_leases_lost
		tokens_changed setup.connections setup.cores setup.sync_ms_p50 takeover_ms.count takeover_ms.p50 takeover_ms.max
		stale_writes_refused tail_lag_ms.p99 history_read_ms.p50 server.leader_cores server.all_cores server.max_rss_mib
		server.disk_bytes_per_event events_checked`) {
		if _, ok := numbers[field]; !ok {
			t.Errorf("no field %s", field)
		}
	}
	var text strings.Builder
	var parsed map[string]any
	if err := new(Report).WriteJSON(&text); err != nil || json.Unmarshal([]byte(text.String()), &parsed) != nil || parsed["violations"] == nil {
		t.Errorf("violations is not a list in %s (%v)", &text, err)
	}
}

func TestExitCodes(t *testing.T) {
	r := &Report{Wait: Waits{P99: 5}, Takeover: Takeovers{Count: 1}}
	r.Expect("wait_ms.p99", new(5.0), new(5.0))
	r.Setup.Filesystem = Tmpfs
	r.Expect("takeover_ms.count", new(1.0), nil)
	if r.ExitCode() != 0 {
		t.Fatalf("missed %q", r.Missed)
	}
	r.Expect("wait_ms.p99", nil, new(10.0))
	r.Expect("takeover_ms.count", new(2000.0), nil)
	if r.ExitCode() != 3 || !strings.Contains(r.Missed[0], "tmpfs") || r.Missed[1] != "takeover_ms.count is 1, below 2,000" {
		t.Fatalf("missed %q", r.Missed)
	}
	if r.Violations = []string{"lost"}; r.ExitCode() != 1 {
		t.Fatal("a violation does not come first")
	}
}

func TestPageStandsAlone(t *testing.T) {
	full := &Report{
		Name: "<script>", Timeline: []Second{{Confirmed: 10, P99Ms: 2}, {Second: 1, P99Ms: 9000}},
		Faults: []Fault{{Do: "kill", Target: "leader", StartS: 1, EndS: 30}},
	}
	for _, r := range []*Report{full, {}} {
		var page strings.Builder
		if err := r.WriteHTML(&page); err != nil {
			t.Fatal(err)
		}
		for _, bad := range []string{"<script", "http", "NaN", "Inf", "ZgotmplZ"} {
			if strings.Contains(page.String(), bad) {
				t.Errorf("the page holds %q", bad)
			}
		}
		if strings.Contains(page.String(), "kill leader") != (r == full) {
			t.Error("the page does not show the faults")
		}
	}
}

func TestOverloadComparesTheHeaviestPhaseWithThoseBefore(t *testing.T) {
	r := Report{Timeline: []Second{{Confirmed: 50}, {Confirmed: 100}, {Confirmed: 90, P99Ms: 500}, {Confirmed: 70, P99Ms: 900},
		{Confirmed: 120, P99Ms: 2000}, {Confirmed: 10, P99Ms: 5}}}
	r.FillPhases([]Phase{{OfferedPerS: 1}, {OfferedPerS: 50}, {StartS: 1, OfferedPerS: 110}, {StartS: 2, OfferedPerS: 300}, {StartS: 4, OfferedPerS: 10}, {StartS: 9}})
	if want := (Overload{100, 300, 80, 3, 80, 1}); r.Overload != want || len(r.Phases) != 4 {
		t.Errorf("got %+v from %+v, want %+v", r.Overload, r.Phases, want)
	}
}
