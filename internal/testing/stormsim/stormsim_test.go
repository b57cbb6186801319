package stormsim

import (
	"cmp"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	seed  = flag.Uint64("seed", 1, "the seed of every run")
	scale = flag.Int("scale", 0, "how many workers each simulated one stands for, in place of each test's own figure")
)

// run fails the test if a promise is broken, also one that is expected to miss a target.
func run(t *testing.T, config Config) *Report {
	t.Helper()
	config.Seed, config.Scale = config.Seed+*seed-1, cmp.Or(*scale, config.Scale)
	r, err := Run(config)
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	_ = r.WriteTable(&table, 1)
	t.Logf("seed %d\n%s%s%s", config.Seed, &table, r.Story, r.Summary())
	if len(r.Violations) > 0 {
		t.FailNow()
	}
	return r
}

func storm(t *testing.T, name string, workers, rate, scale int) Config {
	t.Helper()
	s, found := Find(name)
	if !found {
		t.Fatalf("there is no storm %q", name)
	}
	config := s.Config(workers, rate)
	config.Scale = scale
	return config
}

// misses lists the targets that a run has not met.
type misses []string

func (m *misses) unless(met bool, format string, args ...any) {
	if !met {
		*m = append(*m, fmt.Sprintf(format, args...))
	}
}

// none wants each of the counters to be zero.
func (m *misses) none(r *Report, counters ...Counter) {
	all := r.All()
	for _, c := range counters {
		m.unless(all.Counts[c] == 0, "%s is %d, and should be 0", counterNames[c], all.Counts[c])
	}
}

func (m misses) fail(t *testing.T) {
	t.Helper()
	for _, miss := range m {
		t.Error(miss)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	config := Config{Seed: 1, Gateways: 4, Cores: 1, Scale: 16, Cold: true, WithoutUDP: 0.2, Skew: 1, Lease: 3 * time.Second,
		Steps:  []Step{{Seconds: 4, Workers: 1000, JoinOver: 2 * time.Second, Rate: 1000}, {Seconds: 5, Workers: 4000, Rate: 40_000}},
		Faults: []Fault{{3, KillWorkers, 0}, {4, KillGateway, 0}, {5, PauseGateway, time.Second}, {6, KillLeader, 0}}}
	first, again := run(t, config), run(t, config)
	if all := first.All(); all.Counts[Confirmed] == 0 || all.Counts[Probes] == 0 || all.Counts[Moves] == 0 {
		t.Error("the run is too calm to show much")
	}
	if !reflect.DeepEqual(first, again) {
		t.Error("two runs of one seed differ")
	}
	if config.Seed++; run(t, config).Digest == first.Digest {
		t.Error("two seeds give the same run")
	}
}

func TestAFleetIsCalmUnderCapacity(t *testing.T) {
	t.Parallel()
	config := storm(t, "steady", 4000, 1000, 1)
	config.Skew, config.Steps = 1, []Step{{Seconds: 7, Workers: 4000, Rate: 1000}, {Seconds: 1}}
	r := run(t, config)
	var m misses
	all := r.All()
	m.none(r, Shed, Dropped, Suspensions, LostLeases, Elections)
	m.unless(all.Counts[Confirmed] == all.Counts[Offered] && all.Counts[Offered] >= 6900, "%d of %d events are confirmed", all.Counts[Confirmed], all.Counts[Offered])
	m.unless(r.LongestWait() < time.Second, "an event has waited for %v", r.LongestWait())
	m.unless(all.Counts[Dials] < 40, "there were %d dials", all.Counts[Dials])
	// A worker renews about three times in a lease.
	m.unless(all.Counts[Packets] < (all.Counts[Offered]+4000*3)*5/4, "there were %d packets", all.Counts[Packets])
	m.fail(t)
}

func TestFaultsUnderCapacityCostNoLeaseAndNoEvent(t *testing.T) {
	t.Parallel()
	for name, withoutUDP := range map[string]float64{"with UDP": 0, "without UDP": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := run(t, Config{Seed: 1, Gateways: 4, Cores: 2, GatewayCores: 2, Scale: 2, Skew: 1, WithoutUDP: withoutUDP,
				Steps:  []Step{{Seconds: 13, Workers: 2400, Rate: 200}, {Seconds: 2}},
				Faults: []Fault{{1, KillWorkers, 0}, {2, KillGateway, 0}, {5, PauseGateway, 3 * time.Second}, {10, KillLeader, 0}}})
			var m misses
			m.none(r, Shed, Suspensions, LostLeases)
			m.unless(r.Unanswered == 0, "%d events are unanswered", r.Unanswered)
			m.unless(r.LongestWait() < 3*time.Second, "an event has waited for %v", r.LongestWait())
			m.unless(r.All().Counts[Elections] > 0, "no new leader was elected")
			m.unless(len(r.Takeovers) == victims && slices.Max(r.Takeovers) < 13*time.Second, "the takeovers took %v", r.Takeovers)
			m.fail(t)
		})
	}
}

func TestPausedWorkersAndLeadersBreakNoPromise(t *testing.T) {
	t.Parallel()
	r := run(t, Config{Seed: 1, Gateways: 2, Cores: 2, Lease: 2 * time.Second,
		Steps:  []Step{{Seconds: 8, Workers: 40, Rate: 8000}, {Seconds: 1}},
		Faults: []Fault{{1, PauseLeader, 2 * time.Second}, {1, PauseGateway, 5 * time.Second}, {2, PauseWorkers, 5 * time.Second}, {5, KillLeader, 0}}})
	var m misses
	m.unless(len(r.Takeovers) == victims && r.Fenced == victims, "%d shards were taken over, and %d workers know it", len(r.Takeovers), r.Fenced)
	m.unless(r.Unanswered == 0, "%d events are unanswered", r.Unanswered)
	m.unless(r.All().Counts[Appends] > r.All().Counts[Offered]/2 && r.All().Counts[Elections] >= 2, "the run is too calm to show much")
	m.fail(t)
}

func TestEveryStormCanBeRun(t *testing.T) {
	for _, s := range Storms {
		config := s.Config(s.Workers, s.Rate)
		if config.fill(); config.check() != nil {
			t.Errorf("%s: %v", s.Name, config.check())
		}
	}
}

func TestABadConfigIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Config){
		"no core":          func(c *Config) { c.Cores = 0 },
		"no step":          func(c *Config) { c.Steps = nil },
		"too few workers":  func(c *Config) { c.Scale = 1000 },
		"an unknown fault": func(c *Config) { c.Faults = []Fault{{Kind: "flood"}} },
		"no gateway":       func(c *Config) { c.Gateways = 0 },
	} {
		config := storm(t, "gateway-dies", 1000, 100, 1)
		spoil(&config)
		if _, err := Run(config); err == nil {
			t.Errorf("a run with %s began", name)
		}
	}
}
