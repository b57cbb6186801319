package store

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/lab/scenario"
	traffic "github.com/driftproof/driftproof/internal/lab/source"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/transport"
	"github.com/driftproof/driftproof/internal/wire"
)

var benchEvents = flag.Int("events", 3_000_000, "how many events BenchmarkHistory stores")

const harborline = `
name = "history"
duration = "1s"
fleet = { machines = 1, workers = 1, shards = 2000000, lease = "10s" }
traffic = { rate = 500000, zipf = 0.9, hot = [50000], payload = { median = 190, p99 = 260, max = 4096 } }
`

// bench is a store under driftlab's traffic: two million streams, one event an append, 250 to an entry.
type bench struct {
	*Store
	b       *testing.B
	fs      countingFS
	source  *traffic.Source
	rand    *rand.Rand
	counts  []uint32 // by stream
	lasts   []uint64 // by stream: the index of its last event
	index   uint64
	cut     uint64
	payload atomic.Int64 // bytes
}

func newBench(b *testing.B, options Options) *bench {
	s, err := scenario.Parse([]byte(harborline))
	must(b, err)
	n := &bench{b: b, fs: countingFS{disk.Dir(b.TempDir()), new(atomic.Int64)}, source: traffic.New(s),
		rand: rand.New(rand.NewPCG(1, 2)), counts: make([]uint32, s.Fleet.Shards), lasts: make([]uint64, s.Fleet.Shards), index: catalog.Origin}
	n.open(options)
	b.Cleanup(func() { must(b, n.Close()) })
	return n
}

func (n *bench) open(options Options) {
	var err error
	options.ScrubPause = time.Hour
	n.Store, err = Open(Config{FS: n.fs, Clock: clock.System{}, Logger: slog.Default(), Net: transport.New(transport.Config{}),
		Leading: func() bool { return false }, LastAppend: func(id wire.ShardID) uint64 { return n.lasts[id] }, LastTrim: func() uint64 { return 0 }, Options: options})
	must(n.b, err)
	n.Resume(n.index)
}

const (
	benchBundle = 250
	// One stream in silentEvery gets nothing after the log index silentAfter.
	silentEvery, silentAfter = 100, 10_000_000 / benchBundle
)

// draw numbers the next entry's appends.
func (n *bench) draw() Batch {
	n.index++
	b := Batch{Index: n.index, ServiceTime: time.Duration(n.index/100) * 50 * time.Millisecond,
		Statuses: slices.Repeat([]wire.Status{wire.Stored}, benchBundle), Appends: make([]wire.Append, benchBundle)}
	for i := range b.Appends {
		id := n.source.Hot(0, 0)
		if n.rand.IntN(10) > 0 {
			id = n.source.Pick(scenario.PickTraffic, n.rand.Float64(), 0)
		}
		if id%silentEvery == 0 && n.index > silentAfter {
			id++
		}
		n.counts[id]++
		n.lasts[id] = n.index
		b.Appends[i] = wire.Append{Shard: wire.ShardID(id), Token: 1 + wire.Token(id%3), Seq: wire.Seq(n.counts[id]), Count: 1}
	}
	return b
}

// batches returns the next entries. Making their payloads costs more than storing them, so all cores do it.
func (n *bench) batches(events int) []Batch {
	batches := make([]Batch, events/benchBundle)
	for i := range batches {
		batches[i] = n.draw()
	}
	var makers sync.WaitGroup
	for part := range slices.Chunk(batches, len(batches)/runtime.GOMAXPROCS(0)+1) {
		makers.Go(func() {
			var builder wire.BundleBuilder
			var payload, coded, entry []byte
			for i := range part {
				size := 0
				for k := range part[i].Appends {
					a := &part[i].Appends[k]
					payload = n.source.AppendPayload(payload[:0], uint32(a.Shard), uint64(a.Seq-1))
					coded = wire.AppendEvent(coded[:0], payload)
					builder.Add(a, coded)
					size += len(payload)
				}
				n.payload.Add(int64(size))
				entry = builder.Finish(entry[:0], 0)
				wire.StampEntry(entry, 0, 1_800_000_000_000+int64(part[i].Index/2))
				part[i].Entry = slices.Clone(entry)
			}
		})
	}
	makers.Wait()
	return batches
}

func (n *bench) add(b Batch) {
	if n.Add(b) {
		n.cut = b.Index
	}
}

// unmerged counts the groups that wait for a merge or are in one, by level.
func (n *bench) unmerged() (groups [topLevel + 1]int) {
	for group := range n.catalog.Runs().Groups(n.cfg.FanIn) {
		groups[group[0].Level]++
	}
	groups[topLevel] = 0
	return groups
}

func (n *bench) wait(done func() bool) {
	for !done() {
		time.Sleep(10 * time.Millisecond)
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// residentMiB is zero where there is no /proc.
func residentMiB() float64 {
	text, _ := os.ReadFile("/proc/self/statm")
	if fields := strings.Fields(string(text)); len(fields) > 1 {
		pages, _ := strconv.Atoi(fields[1])
		return float64(pages*os.Getpagesize()) / (1 << 20)
	}
	return 0
}

// timeReads reads up to limit events of each stream picked, from its first or up to its last.
func (n *bench) timeReads(name string, limit uint32, fromStart bool, pick func() uint32) {
	var took []time.Duration
	for len(took) < 2000 {
		id := pick()
		count := min(n.counts[id], limit)
		if count == 0 {
			continue
		}
		from, got := wire.Seq(n.counts[id]-count+1), uint32(0)
		if fromStart {
			from = 1
		}
		began := time.Now()
		err := n.Read(n.b.Context(), wire.ShardID(id), from, from+wire.Seq(count), func(Event) bool { got++; return true })
		if took = append(took, time.Since(began)); err != nil || got != count {
			n.b.Fatalf("read %d of %d events of stream %d: %v", got, count, id, err)
		}
	}
	slices.Sort(took)
	n.b.ReportMetric(float64(took[len(took)/2].Microseconds()), name+"-p50-µs")
	n.b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), name+"-p99-µs")
}

// BenchmarkHistory shows what grows with history. Run it with -benchtime 1x, and -events 30000000
// or 300000000, which needs 20 GB under $TMPDIR.
func BenchmarkHistory(b *testing.B) {
	n := newBench(b, Options{})
	peak := 0.0
	for range *benchEvents / 100_000 {
		peak = max(peak, residentMiB())
		for _, batch := range n.batches(100_000) {
			n.add(batch)
		}
		// A full merge needs 4.4 GB for a while, so the last one must finish before the disk fills further.
		n.wait(func() bool {
			groups := n.unmerged()
			return groups[0] < 3 && (groups[1] == 0 || n.Stats().SealedBytes < 15e9)
		})
	}
	for n.cut != n.index {
		n.add(n.batches(benchBundle)[0])
	}
	must(b, n.WaitSealed(b.Context(), n.cut))
	n.wait(func() bool {
		peak = max(peak, residentMiB())
		return n.unmerged() == [topLevel + 1]int{}
	})
	b.ReportMetric(peak, "loading-MiB")
	stats := n.Stats()
	b.ReportMetric(float64(stats.SealedEvents), "events")
	b.ReportMetric(float64(stats.Runs), "runs")
	b.ReportMetric(float64(n.payload.Load())/float64(stats.SealedEvents), "payload-B/event")
	b.ReportMetric(float64(n.fs.written.Load())/float64(stats.SealedBytes), "writes/byte")
	for _, r := range slices.Backward(n.catalog.Runs()) {
		b.ReportMetric(float64(r.Bytes)/float64(r.Events), "L"+strconv.Itoa(int(r.Level))+"-B/event")
	}
	n.timeReads("warm-up", 10, false, func() uint32 { return n.rand.Uint32N(n.source.Shards()) })
	debug.FreeOSMemory()
	b.ReportMetric(residentMiB(), "resident-MiB")

	must(b, n.Close())
	began := time.Now()
	n.open(Options{})
	must(b, n.WaitVisible(b.Context(), n.index))
	b.ReportMetric(float64(time.Since(began).Microseconds()), "restart-µs")

	cold := func() uint32 { return n.rand.Uint32N(n.source.Shards()) }
	n.timeReads("cold-first", 1, true, cold)
	n.timeReads("cold-last10", 10, false, cold)
	n.timeReads("cold-last", 1, false, cold)
	n.timeReads("silent-last10", 10, false, func() uint32 { return cold() / silentEvery * silentEvery })
	n.timeReads("cold-100", 100, true, cold)
	n.timeReads("hot-100", 100, true, func() uint32 { return n.source.Hot(0, 0) })

	began = time.Now()
	var page FeedPage
	fed := 0
	for !page.CaughtUp && fed < 30_000_000 {
		var err error
		page, err = n.Feed(b.Context(), FeedQuery{Position: page.Position}, func(wire.ShardID, Event) { fed++ })
		must(b, err)
	}
	b.ReportMetric(float64(fed)/time.Since(began).Seconds(), "feed-events/s")

	for name, inBlocks := range map[string]bool{"8-even-shares-s": false, "8-block-shares-s": true} {
		began = time.Now()
		for share := range uint32(8) {
			q := FeedQuery{Selection: Selection{Share: share, Shares: 8}}
			start := oldestPosition(n.cfg.Cluster, q.Selection)
			start.InBlocks = inBlocks
			for page = (FeedPage{Position: start.encode()}); !page.CaughtUp; {
				var err error
				q.Position = page.Position
				page, err = n.Feed(b.Context(), q, func(wire.ShardID, Event) {})
				must(b, err)
			}
		}
		b.ReportMetric(time.Since(began).Seconds(), name)
	}
}

// BenchmarkAdd measures the processor time of the tail and sealing, and then with merging as well.
func BenchmarkAdd(b *testing.B) {
	for _, fanIn := range []int{1000, 8} {
		b.Run("fan-in="+strconv.Itoa(fanIn), func(b *testing.B) {
			n := newBench(b, Options{FanIn: fanIn})
			batches := n.batches(5_000_000)
			runtime.GC()
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			began, used := time.Now(), cpuTime()
			for _, batch := range batches {
				n.add(batch)
			}
			must(b, n.WaitSealed(b.Context(), n.cut))
			events := float64(n.Stats().SealedEvents)
			b.ReportMetric(events/time.Since(began).Seconds(), "sealed/s")
			n.wait(func() bool { return n.unmerged() == [topLevel + 1]int{} })
			b.ReportMetric(float64(cpuTime()-used)/events, "cpu-ns/event")
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/events, "garbage-B/event")
		})
	}
}

// BenchmarkReadRecent reads single events at any depth of the hot stream's tail, as comparing repeats does.
func BenchmarkReadRecent(b *testing.B) {
	n := newBench(b, Options{})
	for _, batch := range n.batches(700_000) {
		n.add(batch)
	}
	must(b, n.WaitVisible(b.Context(), n.index))
	hot := n.source.Hot(0, 0)
	for b.Loop() {
		seq := wire.Seq(1 + n.rand.Uint32N(n.counts[hot]))
		must(b, n.Read(b.Context(), wire.ShardID(hot), seq, seq+1, func(Event) bool { return true }))
	}
}

// BenchmarkFetch copies history to an empty server over loopback, with every checksum checked.
func BenchmarkFetch(b *testing.B) {
	n := newBench(b, Options{})
	for _, batch := range n.batches(5_000_000) {
		n.add(batch)
	}
	must(b, n.WaitSealed(b.Context(), n.cut))
	n.wait(func() bool { return n.unmerged() == [topLevel + 1]int{} })
	must(b, n.Close())
	peer := newNode(b, newHistory(1, 1), n.fs, Options{})
	b.SetBytes(int64(peer.Stats().SealedBytes))
	for b.Loop() {
		must(b, newNode(b, newHistory(1, 1), disk.Dir(b.TempDir()), Options{}).Fetch(b.Context(), peer.member, n.cut))
	}
}
