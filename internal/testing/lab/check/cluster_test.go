package check

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/testing/lab/fleet"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// A real fleet with every kind of traffic and reader runs against a real cluster. One machine is
// stopped, and another is cut off until its shards have moved.
func TestARealFleet(t *testing.T) {
	sc, err := scenario.Parse([]byte(`
seed = 3
warmup = "200ms"
duration = "4s"
fleet = { machines = 3, workers = 6, shards = 300, lease = "2s" }
traffic = { rate = 3000, zipf = 0.9, hot = [600], hot_moves_every = "2s", group = 2, preload = 20000 }
reader = [{ kind = "tail", count = 5 }, { kind = "history", count = 2, pick = "even", rate = 50 }, { kind = "feed", count = 2 }]
`))
	if err != nil {
		t.Fatal(err)
	}
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 3})
	if err := cluster.Client().Admin().PutPool(t.Context(), driftproof.Pool{Name: source.Pool, Shards: sc.Fleet.Shards}); err != nil {
		t.Fatal(err)
	}
	in := Input{Scenario: sc, Dirs: []string{t.TempDir()}, Servers: cluster.Servers()}
	var running sync.WaitGroup
	defer running.Wait()
	all, stopAll := context.WithCancel(t.Context())
	defer stopAll()
	start := func(ctx context.Context, run func(context.Context, fleet.Config) error, index int, via driftproof.Config) {
		running.Go(func() {
			if err := run(ctx, fleet.Config{Scenario: sc, Index: index, Addrs: in.Servers, Dir: in.Dirs[0], Dial: via.Dialer}); err != nil {
				t.Error(err)
			}
		})
	}
	await := func(what string, reached func(map[int]record.Status) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * ms) {
			statuses, err := record.Statuses(in.Dirs[0])
			byMachine := map[int]record.Status{}
			for _, status := range statuses {
				byMachine[status.Machine] = status
			}
			if reached(byMachine) {
				return
			} else if err != nil || time.Now().After(deadline) {
				t.Fatalf("waiting until %s: %v, %+v", what, err, statuses)
			}
		}
	}

	var network driftprooftest.Network
	var cuttable driftproof.Config
	network.Attach(&cuttable)
	first, stopFirst := context.WithCancel(all)
	defer stopFirst()
	start(first, fleet.RunMachine, 0, driftproof.Config{})
	start(all, fleet.RunMachine, 1, cuttable)
	start(all, fleet.RunMachine, 2, driftproof.Config{})
	start(all, fleet.RunReaders, 0, driftproof.Config{})
	await("the history is preloaded", func(m map[int]record.Status) bool {
		return m[0].Held == 100 && m[1].Held == 100 && m[2].Held == 100 && m[0].Busy+m[1].Busy+m[2].Busy == 0
	})
	in.Epoch = time.Now().Add(200 * ms)
	if err := record.SetEpoch(in.Dirs[0], in.Epoch); err != nil {
		t.Fatal(err)
	}
	await("the timed part runs", func(m map[int]record.Status) bool { return m[1].At.After(in.Epoch.Add(500 * ms)) })
	in.Faults = []Fault{{Start: time.Now(), Machines: []int{0}, Ends: true}, {Start: time.Now(), Machines: []int{1}}}
	network.Cut()
	stopFirst()
	await("one machine holds every shard", func(m map[int]record.Status) bool { return m[2].Held == 300 })
	network.Heal()
	in.Faults[1].End = time.Now()
	await("all is answered", func(m map[int]record.Status) bool {
		end := in.Epoch.Add(source.New(sc).End())
		return m[1].At.After(end) && m[2].At.After(end) && m[1].Held+m[2].Held == 300 && m[1].Busy+m[2].Busy+m[record.Readers].Busy == 0
	})
	in.End = time.Now()
	in.Faults = append(in.Faults, Fault{Start: in.End, Machines: []int{1, 2}, Ends: true})
	stopAll()
	running.Wait()

	r := new(report.Report)
	if err := Run(t.Context(), in, r); err != nil {
		t.Fatal(err)
	}
	summary := fmt.Sprintf("%+v", r)
	if len(r.Violations) > 0 || r.Offered < 10000 || r.Confirmed != r.Offered || r.EventsChecked < r.Offered+19000 {
		t.Errorf("events are wrong or missing: %s", summary)
	}
	if r.Takeover.Count < 200 || r.StaleWritesRefused == 0 || r.HealthyLeasesLost > 0 {
		t.Errorf("the faults left the wrong marks: %s", summary)
	}
	if r.TailLag.Max == 0 || r.FeedLag.Max == 0 || r.HistoryRead.Max == 0 || r.GeneratorLag.Max == 0 || r.ProbeOperations == 0 || r.ReadsChecked == 0 {
		t.Errorf("something was not measured: %s", summary)
	}
}
