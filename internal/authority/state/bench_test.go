package state

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// randomBundle returns appends that will be stored, for n shards that are spread over all of them.
func (f *fleet) randomBundle(n int) []byte {
	appends, stride := make([]wire.Append, n), f.m.Shards()/n
	for i := range appends {
		id := wire.ShardID(i*stride + f.random.IntN(stride))
		sh := f.m.shard(id)
		appends[i] = wire.Append{Secret: f.m.writers[sh.holder].bound, Shard: id, Token: sh.token, Seq: sh.last + 1, Count: 1, Cursor: []byte("12345678")}
	}
	return bundleEntry(appends...)
}

func TestABundleAllocatesOnlyItsVerdict(t *testing.T) {
	if size := unsafe.Sizeof(shard{}); size != 64 {
		t.Errorf("a shard takes %d bytes", size)
	}
	f := startFleet(t, 10, 1000)
	var bundles [][]byte
	f.twin = reload(t, snapshotOf(f.m))
	m, out := f.twin, &Outcome{}
	for f.twin = nil; len(bundles) < 101; {
		bundles = append(bundles, f.randomBundle(100))
		f.apply(bundles[len(bundles)-1])
	}
	allocs := testing.AllocsPerRun(100, func() { _, bundles = m.Apply(1, bundles[0], out), bundles[1:] })
	if stored := m.Stats().Appends; allocs != 1 || stored != 101*100 {
		t.Errorf("%v allocations a bundle; %d stored", allocs, stored)
	}
}

func heapMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

// BenchmarkFleet measures a pool of 2 and 10 million shards with 40,000 workers. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	for _, shards := range []uint32{2_000_000, 10_000_000} {
		b.Run(fmt.Sprint("shards=", shards), func(b *testing.B) {
			for b.Loop() {
				f := startFleet(b, 40_000, shards)
				b.ReportMetric(float64(f.deals), "deal-entries")
				b.ReportMetric(float64(f.dealing.Microseconds())/float64(f.deals), "µs/deal-entry")
				b.ReportMetric(heapMiB(), "heap-MiB")
				f.measureAppends(b, "ns/append")
				f.measureSnapshot(b)

				f.deals, f.dealing = 0, 0
				silence(f.workers[:20_000])
				f.run(12 * time.Second)
				f.requireEven()
				b.ReportMetric(float64(f.deals), "stampede-entries")
				b.ReportMetric(float64(f.dealing.Milliseconds()), "stampede-ms")
			}
		})
	}
}

// measureAppends builds all its bundles first, on a copy, since building one warms the cache.
func (f *fleet) measureAppends(b *testing.B, unit string) {
	const perBundle = 500
	bundles, before := make([][]byte, 1000), f.m.Stats().Appends
	scratch := &fleet{rig: &rig{tb: b, m: reload(b, snapshotOf(f.m))}, random: f.random}
	for i := range bundles {
		bundles[i] = scratch.randomBundle(perBundle)
		scratch.apply(bundles[i])
	}
	runtime.GC()
	start := time.Now()
	for _, bundle := range bundles {
		f.apply(bundle)
	}
	b.ReportMetric(float64(time.Since(start))/float64(f.m.Stats().Appends-before), unit)
}

func (f *fleet) measureSnapshot(b *testing.B) {
	var steps []time.Duration
	var all, chunk []byte
	for snap, done := f.m.BeginSnapshot(), false; !done; all = append(all, chunk...) {
		start := time.Now()
		chunk, done = snap.Next(chunk)
		steps = append(steps, time.Since(start))
	}
	slices.Sort(steps)
	b.ReportMetric(float64(len(all))/(1<<20), "snapshot-MiB")
	b.ReportMetric(float64(len(steps)), "snapshot-steps")
	b.ReportMetric(float64(steps[len(steps)/2].Microseconds()), "µs/step-p50")
	b.ReportMetric(float64(steps[len(steps)*99/100].Microseconds()), "µs/step-p99")
	start := time.Now()
	if _, err := Load(bytes.NewReader(all)); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "load-ms")

	snap := f.m.BeginSnapshot() // never advanced, which is the worst case
	defer snap.Abort()
	f.measureAppends(b, "ns/append-in-snapshot")
}

// BenchmarkNamedShards measures acquiring 10 million new shards by name. Run it with -benchtime 1x.
func BenchmarkNamedShards(b *testing.B) {
	for b.Loop() {
		r := newRig(b)
		r.out.Quiet = true
		r.do(request(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}))
		var took time.Duration
		for i := range uint64(10_000) {
			entry := wire.CommandsEntry(wire.KindCommands, 0, request(&pb.AcquireRequest{Session: &pb.Session{Secret: 1, Opened: 1},
				Counter: i + 1, Have: i * 1000, Shards: numbered("parcels/europe-", int(i)*1000, 1000)}))
			start := time.Now()
			r.apply(entry)
			took += time.Since(start)
		}
		b.ReportMetric(float64(took)/float64(r.m.Shards()), "ns/shard")
		b.ReportMetric(heapMiB(), "heap-MiB")
		runtime.KeepAlive(r)
	}
}
