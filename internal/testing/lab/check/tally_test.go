package check

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > within {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

// due counts a shard's events in a span of time.
func (w *world) due(shard uint32, from, until time.Duration) (n int64) {
	for st := w.source.Stream(shard); st.Due < until; w.source.Advance(&st) {
		if st.Due >= from {
			n++
		}
	}
	return n
}

func (w *world) packRecords() string {
	dir := w.t.TempDir()
	if err := record.Pack(w.in.Scenario, w.writeRecords(), dir); err != nil {
		w.t.Fatal(err)
	}
	return dir
}

func TestFiguresOfATakeover(t *testing.T) {
	for _, pack := range []bool{false, true} {
		st := newStory(t)
		if pack {
			st.in.Dirs = []string{st.packRecords()}
		}
		r := st.judge()
		offered := st.due(0, s, 11*s) + st.due(1, s, 11*s)
		if r.Offered != offered || r.Confirmed != offered || r.Unconfirmed != 0 || r.ConfirmedByCursor != 1 ||
			r.EventsChecked != int64(len(st.servers[0])) || r.TokensChanged != 1 || r.HealthyLeasesLost != 0 || r.Takeover.Count != 1 {
			t.Errorf("%d events were offered, but the report is %+v", offered, r)
		}
		near(t, "the takeover", r.Takeover.Max, 3000, 0)
		near(t, "acquire_all_s", r.AcquireAllS, 0.8, 0)
		near(t, "the median wait", r.Wait.P50, 2.03, 0.04)
		near(t, "the longest healthy wait", r.HealthyWait.Max, 2.03, 0.04)
		near(t, "the longest hot wait", r.HotWait.Max, 3005, 10)
		near(t, "the p99 of second 6", r.Timeline[6].P99Ms, 2950, 60)
		near(t, "confirmed in second 4", float64(r.Timeline[4].Confirmed), float64(st.due(st.cold.grant.Shard, 5*s-2*ms, 6*s-2*ms)), 0)
		near(t, "confirmed_per_s", r.ConfirmedPerS, float64(offered)/10, 1)
		for i, want := range []int64{2, 2, 1, 1, 1, 1, 2, 2, 2, 2} {
			if got := r.Timeline[i]; got.Held != want || (got.Grants == 1) != (i == 6) {
				t.Errorf("second %d is %+v, want %d held", i, got, want)
			}
		}
	}
}

func TestAWokenWorkersAnswersComeTooLateToCount(t *testing.T) {
	st := newStory(t)
	delete(st.alive, 0)
	st.in.Faults = []Fault{{Start: wall(4 * s), End: wall(10 * s), Machines: []int{0}}}
	st.old.end(10*s, record.Lost)
	st.old.answer(10*s, record.Stored, st.successor.grant.Next-1)
	st.old.answer(10*s, record.NotStored, 0)
	r := st.judge()
	if r.Confirmed != r.Offered || r.ConfirmedByCursor != 1 || r.StaleWritesRefused != 1 || r.Takeover.Max != 3000 || r.Wait.Max > 3020 || len(r.Violations) > 0 {
		t.Errorf("got %+v", r)
	}
}

func TestUnconfirmedEventsCountWithTheWaitThatTheyReached(t *testing.T) {
	w := newWorld(t)
	w.in.End = wall(41 * s)
	for shard := range uint32(2) {
		w.grant(1, -ms, 1, w.source.Stream(shard)).work(9 * s)
	}
	r := w.judge()
	if want := w.due(0, 9*s, 11*s) + w.due(1, 9*s, 11*s); r.Unconfirmed != want || r.Confirmed+want != r.Offered {
		t.Errorf("%d unconfirmed and %d confirmed of %d, want %d unconfirmed", r.Unconfirmed, r.Confirmed, r.Offered, want)
	}
	near(t, "the longest wait", r.Wait.Max, 32000, 20)
	near(t, "the longest healthy wait", r.HealthyWait.Max, 32000, 20)
	near(t, "the longest gap", r.LongestGapMs, 32000, 20)
}

func TestLongestGap(t *testing.T) {
	w := newWorld(t)
	var before time.Duration
	for shard := range uint32(2) {
		h := w.grant(1, -ms, 1, w.source.Stream(shard))
		for h.stream.Due < 5*s {
			before = max(before, h.stream.Due+2*ms)
			h.work(h.stream.Due + 1)
		}
		h.granted = 5300 * ms
		h.work(source.Never)
	}
	near(t, "the longest gap", w.judge().LongestGapMs, millis(5302*ms-before), 0.1)
}

func TestWhyAShardMoved(t *testing.T) {
	hit := func(from, to time.Duration) Fault { return Fault{Start: wall(from), End: wall(to), Machines: []int{0}} }
	stop := Fault{Start: wall(6900 * ms), End: wall(9 * s), Machines: []int{0}, Ends: true}
	for title, c := range map[string]struct {
		how        record.End // at 6.95 s
		faults     []Fault
		lost       int64
		takeoverMs float64
	}{
		"for no reason":             {record.Lost, nil, 1, 0},
		"unknown to its worker":     {0, nil, 1, 0},
		"long after a fault":        {record.Lost, []Fault{hit(2*s, 4*s)}, 1, 0},
		"before a fault":            {record.Lost, []Fault{hit(6990*ms, 9*s)}, 1, 0},
		"just after a fault":        {record.Lost, []Fault{hit(s, 2*s), hit(4*s, 6*s)}, 0, 3000},
		"in faults that overlap":    {record.Lost, []Fault{hit(3*s, 9*s), hit(5*s, 8*s)}, 0, 4000},
		"recalled":                  {record.Released, []Fault{hit(4*s, 6*s)}, 0, 0},
		"handed over":               {record.ShutDown, []Fault{stop}, 0, 100},
		"revoked":                   {record.Lost, []Fault{{Start: wall(5 * s), Shards: []uint32{0, 1}}}, 0, 0},
		"after its process's start": {record.Lost, []Fault{{Start: wall(-2 * s), End: wall(6 * s), Machines: []int{0}, Ends: true}}, 0, 0},
	} {
		st := newStory(t)
		delete(st.alive, 0)
		if st.in.Faults = c.faults; c.how != 0 {
			st.old.end(6950*ms, c.how)
		}
		if r := st.judge(); r.HealthyLeasesLost != c.lost || r.Takeover.Max != c.takeoverMs {
			t.Errorf("%s: %d healthy leases lost, takeovers %+v", title, r.HealthyLeasesLost, r.Takeover)
		}
	}
}

func TestARevocationAfterAFaultIsNoTakeover(t *testing.T) {
	for revoked, takeovers := range map[time.Duration]int64{5500 * ms: 0, 2 * s: 1, 6500 * ms: 1} {
		w := newWorld(t)
		old := w.grant(0, 5*s, 1, w.source.Stream(0)).work(5200 * ms)
		old.end(6*s, record.Lost)
		w.grant(1, 7*s, 2, old.stream).work(source.Never)
		w.grant(1, 5*s, 3, w.source.Stream(1)).work(source.Never)
		w.in.Faults = []Fault{{Start: wall(3 * s), End: wall(4500 * ms), Machines: []int{0}}, {Start: wall(revoked), Shards: []uint32{0}}}
		if r := w.judge(); r.Takeover.Count != takeovers || r.HealthyLeasesLost != 0 {
			t.Errorf("revoked at %v: %d healthy leases lost, takeovers %+v", revoked, r.HealthyLeasesLost, r.Takeover)
		}
	}
}

// On starved cores a process may write no status for seconds before it is killed.
func TestAKilledProcessWhoseLastStatusIsOld(t *testing.T) {
	earlier := Fault{Start: wall(-9 * s), End: wall(-8 * s), Machines: []int{0}, Ends: true}
	for killed, lost := range map[time.Duration]int64{6500 * ms: 0, 7500 * ms: 1} { // its shard moves at 7 s
		st := newStory(t)
		st.in.Faults = []Fault{earlier, {Start: wall(killed), Machines: []int{0}, Ends: true}}
		if r := st.judge(); r.HealthyLeasesLost != lost || r.Takeover.Count != 1-lost {
			t.Errorf("killed at %v: %d healthy leases lost, takeovers %+v", killed, r.HealthyLeasesLost, r.Takeover)
		}
	}
}

func TestAHostThatLostPowerMayLeaveNoRecord(t *testing.T) {
	for title, spoil := range map[string]func(path string) error{
		"missing": os.Remove,
		"empty":   func(path string) error { return os.Truncate(path, 0) },
		"short":   func(path string) error { return os.Truncate(path, 1000) },
	} {
		st := newStory(t)
		st.in.Dirs = []string{st.writeRecords(), t.TempDir()}
		paths, _ := filepath.Glob(filepath.Join(st.in.Dirs[0], "m0-*"))
		if err := spoil(paths[0]); err != nil {
			t.Fatal(err)
		}
		packed := t.TempDir()
		if err := record.Pack(st.in.Scenario, st.in.Dirs[0], packed); err != nil {
			t.Fatal(err)
		}
		for _, dir := range []string{st.in.Dirs[0], packed} {
			st.in.Dirs[0] = dir
			if r := st.judge(); len(r.Violations) > 0 || r.Confirmed != r.Offered {
				t.Errorf("%s: got %+v", title, r)
			}
		}
	}
}

// The last status of a process may be seconds older than the end of the run.
func TestAProcessThatBeganAfterAKillHoldsItsLeasesToTheEnd(t *testing.T) {
	for lost, end := range []func(*holder){func(*holder) {}, func(h *holder) { h.end(11*s, record.Lost) }} {
		w := newWorld(t)
		w.in.End, w.alive[0] = wall(20*s), 12*s
		w.in.Faults = []Fault{{Start: wall(-3 * s), End: wall(-2 * s), Machines: []int{0}, Ends: true}}
		w.grant(0, -ms, 1, w.source.Stream(0)).work(source.Never)
		end(w.grant(0, -ms, 2, w.source.Stream(1)).work(source.Never))
		if r := w.judge(); r.HealthyLeasesLost != int64(lost) {
			t.Errorf("%d healthy leases lost, want %d", r.HealthyLeasesLost, lost)
		}
	}
}

func TestAKillExcusesNoUnknownOutcomeOfALaterProcess(t *testing.T) {
	w := newWorld(t)
	w.in.Faults = []Fault{{Start: wall(-3 * s), End: wall(-2 * s), Machines: []int{0}, Ends: true}}
	w.grant(0, -ms, 1, w.source.Stream(0)).work(5*s).answer(6*s, record.Unknown, 0)
	if r := w.judge(); len(r.Violations) != 1 || !strings.HasPrefix(r.Violations[0], "promise 6") {
		t.Errorf("the violations are %q", r.Violations)
	}
}

// The first workers to connect take every shard, and hand some on as the others arrive.
func TestTheStartLastsUntilEveryWorkerHoldsAShard(t *testing.T) {
	w := newWorld(t)
	w.grant(0, -900*ms, 1, w.source.Stream(0)).work(source.Never)
	w.grant(0, -900*ms, 2, w.source.Stream(1)).end(-300*ms, record.Released)
	w.grant(1, -200*ms, 3, w.source.Stream(1)).work(source.Never)
	near(t, "acquire_all_s", w.judge().AcquireAllS, 0.8, 0)
}

func TestASpareWorkersTakeoverIsNoPartOfTheStart(t *testing.T) {
	w := newWorld(t)
	w.in.Scenario.Fleet.Workers = 3
	for shard := range uint32(2) {
		w.grant(1, 7*s, 2, w.grant(0, -900*ms, 1, w.source.Stream(shard)).work(3*s).stream).work(source.Never)
	}
	w.alive[0], w.in.Faults = 4*s, []Fault{{Start: wall(4 * s), Machines: []int{0}, Ends: true}}
	near(t, "acquire_all_s", w.judge().AcquireAllS, 0.1, 0)
}

// On several hosts the run begins at an agreed time, whether or not the fleet has started.
func TestNoFaultCutsASlowStartShort(t *testing.T) {
	for want, joins := range map[float64]bool{8: true, 13: false} {
		w := newWorld(t)
		w.in.Faults = []Fault{{Start: wall(2 * s), End: wall(2*s + ms), Machines: []int{0}}}
		w.grant(0, -900*ms, 1, w.source.Stream(0)).work(source.Never)
		if first := w.grant(0, -900*ms, 2, w.source.Stream(1)); joins {
			first.work(6*s).end(6900*ms, record.Released)
			w.grant(1, 7*s, 3, first.stream).work(source.Never)
		}
		near(t, "acquire_all_s", w.judge().AcquireAllS, want, 0)
	}
}

func TestALeaseThatIsTakenFromAProcessThatBeganAfterAKillCountsAsLost(t *testing.T) {
	w := newWorld(t)
	w.in.Faults = []Fault{{Start: wall(-3 * s), End: wall(-2 * s), Machines: []int{0}, Ends: true}}
	w.alive[0] = 4 * s // and no fault explains its silence
	w.grant(1, 7*s, 2, w.grant(0, -ms, 1, w.source.Stream(0)).work(3*s).stream).work(source.Never)
	if r := w.judge(); r.HealthyLeasesLost != 1 || r.Takeover.Count != 0 {
		t.Errorf("%d healthy leases were lost, and %d taken over", r.HealthyLeasesLost, r.Takeover.Count)
	}
}
