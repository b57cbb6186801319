package storage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	lab "github.com/driftproof/driftproof/internal/testing/lab/source"
)

var (
	benchEvents   = flag.Int("events", 3_000_000, "how many events BenchmarkHistory stores")
	benchSubjects = flag.Bool("subjects", false, "whether each of them is about a parcel")
)

// A parcel has so many events on average, in any streams and all through the history.
const benchScans = 25

func parcel(n int) string { return fmt.Sprintf("HL%010d", n*2654435761%1e10) }

const harborline = `
name = "history"
duration = "1s"
fleet = { machines = 1, workers = 1, shards = 2000000, lease = "10s" }
traffic = { rate = 500000, zipf = 0.9, hot = [50000], payload = { median = 200, p99 = 600, max = 4096 } }
`

// A window of driftlab's traffic has about this many bundles, with one event an append.
const benchBundle, benchWindow = 250, 4000

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHistory gives each step's CPU time on one node, and then times cold reads and a restart.
func BenchmarkHistory(b *testing.B) {
	sc, err := scenario.Parse([]byte(harborline))
	must(b, err)
	traffic, random, counts, lasts := lab.New(sc), rand.New(rand.NewPCG(1, 2)), make([]uint32, sc.Fleet.Shards), make([]uint64, sc.Fleet.Shards)
	h := newHistory(1, 0)
	h.windowWeight = benchWindow
	n := newNode(b, h, disk.Dir(b.TempDir()), Options{})
	spent := map[string]time.Duration{}
	timed := func(step string, work func()) {
		began := cpuTime()
		work()
		spent[step] += cpuTime() - began
	}
	windows := *benchEvents / (benchBundle * benchWindow)
	for window := range windows {
		entries, heads := make([]entry, benchWindow), make([][benchBundle]wire.Append, benchWindow)
		var makers sync.WaitGroup
		for i := range entries {
			for k := range heads[i] {
				id := traffic.Hot(0, 0)
				if random.IntN(10) > 0 {
					id = traffic.Pick(scenario.PickTraffic, random.Float64(), 0)
				}
				counts[id], lasts[id] = counts[id]+1, h.last()+1+uint64(i)
				heads[i][k] = wire.Append{Shard: wire.ShardID(id), Token: 1 + wire.Token(id%3), Seq: wire.Seq(counts[id]), Count: 1}
			}
			makers.Go(func() {
				var builder wire.BundleBuilder
				var payload, coded []byte
				for _, a := range heads[i] {
					payload = traffic.AppendPayload(payload[:0], uint32(a.Shard), uint64(a.Seq-1))
					var subject string
					if *benchSubjects {
						subject = parcel(int(hash(uint64(a.Shard), uint64(a.Seq)) % uint64(*benchEvents/benchScans)))
					}
					coded, a.Cursor = wire.AppendAbout(coded[:0], subject, payload), payload[9:17]
					builder.Add(&a, coded)
				}
				body := builder.AppendStored(nil)
				entries[i] = entry{&pb.Verdict{Name: wire.BundleName{Window: h.cuts, Count: uint64(i)}.AppendTo(nil), Sum: wire.BundleSum(body), Fingerprinted: true}, body}
			})
		}
		makers.Wait()
		runtime.GC()
		timed("store", func() {
			for _, e := range entries {
				stored := make(chan error, 1)
				n.log.Append(nameOf(e.verdict), wire.BundleSum(e.stored), e.stored, func(err error) { stored <- err })
				if nameOf(e.verdict).Count%100 == 99 { // a hundred to a sync
					must(b, <-stored)
				}
			}
		})
		for _, e := range entries {
			h.add(entry{verdict: e.verdict}, 1)
		}
		wait := func(done func() bool) { must(b, n.await(b.Context(), time.Hour, done)) }
		timed("index", func() {
			n.applied.Store(h.last() - 1)
			n.feedTo(n.node)
			wait(func() bool { return n.visible.index.Load() == h.last()-1 })
		})
		w, _ := n.layout.Load().window(h.last() - 1)
		timed("sort", func() {
			n.applied.Store(h.last())
			n.feedTo(n.node)
			wait(func() bool { return n.runs().Reach(catalog.Origin) == h.last() })
		})
		timed("check", func() {
			must(b, job{set: n.set, ctx: b.Context(), window: w, progressed: func() {}}.recheck(n.runs()[len(n.runs())-1]))
		})
		if n.seal(); window == 0 {
			clear(spent) // the first touches memory that later ones reuse
		}
	}
	events := float64(windows * benchWindow * benchBundle)
	for step, d := range spent {
		b.ReportMetric(float64(d)/(events-benchWindow*benchBundle), step+"-ns/event")
	}
	b.ReportMetric(float64(n.runs().Bytes())/events, "B/event")

	n.shut()
	began := time.Now()
	n.open()
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "open-ms")
	var waits []time.Duration
	for at := n.latest(); len(waits) < 2000; {
		if id := random.IntN(len(counts)); counts[id] > 0 {
			end, began := wire.Seq(counts[id]+1), time.Now()
			must(b, n.node.Set(0).Read(b.Context(), at, wire.ShardID(id), max(end, 11)-10, end, lasts[id], func(Event) bool { return true }))
			waits = append(waits, time.Since(began))
		}
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[1000].Microseconds()), "last10-p50-µs")
	b.ReportMetric(float64(waits[1980].Microseconds()), "last10-p99-µs")

	if *benchSubjects {
		benchLookups(b, n.remote.Set(0), n.latest())
	}
	if benchMerge(b, n); windows > 3 {
		return // reading it all would take long
	}

	for name, share := range map[string]Share{"1-share": {Of: 1}, "8-shares": {Of: 8}, "8-wide-shares": {Of: 8, WideCount: uint32(len(counts))}} {
		began, at, sink := cpuTime(), n.latest(), new(countingSink)
		for ; share.Number < share.Of; share.Number++ {
			for place := new(pb.FeedPlace); place.GetAfter() < at.Index; {
				place, err = n.node.Set(0).Page(b.Context(), at, PageQuery{From: place, Goal: at.Index, Share: share}, sink)
				must(b, err)
			}
		}
		b.ReportMetric(float64(cpuTime()-began)/float64(*sink), name+"-ns/event")
	}
}

// benchLookups times feeds of one parcel from the start.
func benchLookups(b *testing.B, h History, at At) {
	const lookups = 1000
	var waits []time.Duration
	sink := new(countingSink)
	for i := range lookups {
		began, q := time.Now(), PageQuery{Goal: at.Index, Subject: parcel(i), Fresh: true}
		for ; q.From.GetAfter() < at.Index; q.Fresh = false {
			var err error
			q.From, err = h.Page(b.Context(), at, q, sink)
			must(b, err)
		}
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	b.ReportMetric(float64(*sink)/lookups, "parcel-events")
	b.ReportMetric(float64(waits[lookups/2].Microseconds()), "parcel-p50-µs")
	b.ReportMetric(float64(waits[lookups*99/100].Microseconds()), "parcel-p99-µs")
}

// benchMerge gives the CPU time of merging the first runs, and of one node's check of that.
func benchMerge(b *testing.B, n *node) {
	n.seal()
	w := rewriting{parts: n.runs()[:min(n.cfg.FanIn, len(n.runs()))], level: 1}
	var draft *catalog.Draft
	began := cpuTime()
	must(b, n.withContents(b.Context(), w, func(c run.Contents) (err error) {
		draft, err = n.write(b.Context(), c, func() {})
		return err
	}))
	defer draft.Discard()
	merged := cpuTime()
	must(b, n.checkOffer(b.Context(), draft))
	b.ReportMetric(float64(cpuTime()-merged)/float64(draft.Events), "merge-check-ns/event")
	b.ReportMetric(float64(merged-began)/float64(draft.Events), "merge-ns/event")
	b.ReportMetric(float64(draft.Bytes)/float64(draft.Events), "merged-B/event")
}

type countingSink int

func (c *countingSink) Event(wire.ShardID, Event)         { *c++ }
func (*countingSink) Gone(wire.ShardID, wire.Seq, uint64) {}
func (*countingSink) Stretch(uint64, uint64, int64)       {}
