package run

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	lab "github.com/driftproof/driftproof/internal/testing/lab/source"
)

var benchEvents = flag.Int("events", 4_000_000, "how many events the windows of BenchmarkMerge have together")

// load is a kind of traffic. It has twice as many streams as a window has events, as Harborline does.
type load struct {
	name    string
	windows int
	// zipf is below 1, and hot is the part of the events that go to one more stream.
	zipf, hot float64
	batch     int // the events of an append
	subjects  bool
	payload   string // as a scenario has it
}

const harborline = "payload = { median = 200, p99 = 600, max = 4096 }"

var loads = []load{
	{name: "16", windows: 16, zipf: 0.9, hot: 0.1, batch: 1, payload: harborline},
	{name: "256", windows: 256, zipf: 0.9, hot: 0.1, batch: 1, payload: harborline},
	{name: "subjects", windows: 16, zipf: 0.9, hot: 0.1, batch: 1, payload: harborline, subjects: true},
	{name: "even-small", windows: 16, batch: 1, payload: "payload = { median = 40, p99 = 90, max = 200 }"},
	{name: "random-batches", windows: 16, zipf: 0.5, batch: 20, payload: harborline + ", incompressible = true"},
}

// window makes up the events of the n-th one, and advances the streams' counts.
func (l load) window(traffic *lab.Source, counts []wire.Seq, n int) (Header, []piece) {
	const perBundle = 250
	random, streams := rand.New(rand.NewPCG(uint64(n), 1)), uint64(len(counts))
	appends := make([]uint64, *benchEvents/l.windows/l.batch)
	for i := range appends {
		var rank uint64
		if random.Float64() >= l.hot {
			rank = uint64(math.Pow(1+random.Float64()*(math.Pow(float64(streams), 1-l.zipf)-1), 1/(1-l.zipf)))
		}
		appends[i] = rank*2654435761%streams<<32 | uint64(i)
	}
	slices.Sort(appends)
	entries := uint64(len(appends)/perBundle + 1)
	h := Header{Extent: Extent{After: uint64(n) * entries, Through: uint64(n+1) * entries, AfterDigest: uint64(n), Digest: uint64(n + 1)}}
	var list []piece
	events, data := make([]Event, 0, len(appends)*l.batch), []byte(nil)
	for _, a := range appends {
		id, index := wire.ShardID(a>>32), h.After+1+uint64(uint32(a))/perBundle
		if len(list) == 0 || list[len(list)-1].Shard != id || list[len(list)-1].Bytes >= blockTarget {
			list = append(list, piece{Span{Shard: id, First: counts[id] + 1}, events[len(events):]})
		}
		p, batch := &list[len(list)-1], wire.Fingerprint{Sum: 2 + random.Uint32()>>5}
		for range l.batch {
			counts[id]++
			start, e := len(data), Event{Seq: counts[id], Token: 1 + wire.Token(id%3), Index: index, UnixMilli: 1.8e12 + int64(index/2), ServiceMilli: int64(index / 2), Batch: batch}
			if l.subjects {
				data, e.SubjectLen = fmt.Appendf(data, "HL%010d", random.Uint64N(1e10)), 12
			}
			data = traffic.AppendPayload(data, uint32(id), uint64(e.Seq))
			e.Data = data[start:]
			events, p.events = append(events, e), p.events[:len(p.events)+1]
			p.End, p.LastIndex, p.Bytes = e.Seq+1, index, p.Bytes+uint64(len(e.Data))
		}
	}
	return h, list
}

// written is a run in a file.
type written struct {
	*Reader
	file *os.File
}

func writeFile(b *testing.B, file *os.File, c Contents) written {
	info, err := Write(b.Context(), io.NewOffsetWriter(file, 0), c)
	if err != nil {
		b.Fatal(err)
	}
	return written{must(Open(info, file)), file}
}

func contentsOf(parts []written) Contents {
	var readers []*Reader
	var cursors []Cursor
	for _, p := range parts {
		readers, cursors = append(readers, p.Reader), append(cursors, p.Seek(p.file, 0, 0))
	}
	return Merged(readers, cursors, 1)
}

// timeStep reports the time, the CPU time and the garbage of a step for each event. A profile has the step's name as a label.
func timeStep(b *testing.B, name string, events int, step func(b *testing.B) error) {
	used := func() (nanos, garbage float64) {
		var usage syscall.Rusage
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return float64(usage.Utime.Nano() + usage.Stime.Nano()), float64(stats.TotalAlloc)
	}
	b.Run(name, func(b *testing.B) {
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("step", name)))
		runtime.GC()
		nanosBefore, garbageBefore := used()
		for b.Loop() {
			if err := step(b); err != nil {
				b.Fatal(err)
			}
		}
		all := float64(b.N * events)
		nanos, garbage := used()
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(b.Elapsed())/all, "ns/event")
		b.ReportMetric((nanos-nanosBefore)/all, "cpu-ns/event")
		b.ReportMetric((garbage-garbageBefore)/all, "garbage-B/event")
	})
}

// BenchmarkMerge times each step from sorted windows to a merged run that has been checked. The steps "pack" and "unpack"
// are the codecs alone, on the merged run's blocks.
func BenchmarkMerge(b *testing.B) {
	for _, l := range loads {
		b.Run(l.name, l.bench)
	}
}

func (l load) bench(b *testing.B) {
	traffic := lab.New(must(scenario.Parse(fmt.Appendf(nil, `name = "runs"
		duration = "1s"
		fleet = { machines = 1, workers = 1, shards = 1, lease = "10s" }
		traffic = { rate = 1, %s }`, l.payload))))
	dir := b.TempDir()
	create := func(name any) *os.File {
		file := must(os.Create(filepath.Join(dir, fmt.Sprint(name))))
		b.Cleanup(func() { _ = file.Close() })
		return file
	}
	var parts []written
	var partBytes int64
	counts := make([]wire.Seq, 2**benchEvents/l.windows)
	for n := range l.windows {
		h, list := l.window(traffic, counts, n)
		seal := func(b *testing.B, file *os.File) written {
			return writeFile(b, file, Contents{Header: h, Spans: &pieces{list: list}, Ended: each(nil), Version3: true})
		}
		p := seal(b, create(n))
		if parts, partBytes = append(parts, p), partBytes+p.info.Bytes; n == l.windows-1 {
			timeStep(b, "seal", int(p.info.Events), func(b *testing.B) error { seal(b, p.file); return nil })
		}
	}
	merge := func(b *testing.B, file *os.File, helpers int) written {
		c := contentsOf(parts)
		defer c.Spans.Close()
		c.Helpers, c.First = helpers, func(wire.ShardID) wire.Seq { return 1 }
		c.Scratch = func() (Scratch, error) { return os.CreateTemp(dir, "") }
		return writeFile(b, file, c)
	}
	whole := merge(b, create("merged"), 3)
	events := int(whole.info.Events)
	b.Logf("%.1f bytes for an event in the windows, and %.1f in %s", float64(partBytes)/float64(events), float64(whole.info.Bytes)/float64(events), whole.info.Name())
	for _, helpers := range []int{0, 1, 2} {
		timeStep(b, fmt.Sprint("merge-helpers=", helpers), events, func(b *testing.B) error { merge(b, whole.file, helpers); return nil })
		timeStep(b, fmt.Sprint("check-helpers=", helpers), events, func(b *testing.B) error {
			c := contentsOf(parts)
			defer c.Spans.Close()
			c.Helpers = helpers
			return whole.Check(b.Context(), whole.file, c)
		})
	}
	timeStep(b, "verify", events, func(b *testing.B) error { return whole.Verify(b.Context(), whole.file) })
	if !l.subjects {
		benchCodecs(b, whole)
	}
}

func benchCodecs(b *testing.B, whole written) {
	var raws [][]byte
	events, c := 0, whole.Seek(whole.file, 0, 0)
	defer c.Close()
	for blocks := 0; c.Next(); {
		if c.BeginsBlock() {
			if blocks++; blocks%50 == 0 {
				must(c.Events())
				raws, events = append(raws, bytes.Clone(c.data)), events+len(c.events)
			}
		}
	}
	for _, codec := range []byte{codecMinLZ, codecZstd} {
		name, blocks := map[bool]string{true: "minlz", false: "zstd"}[isQuick(codec)], make([][]byte, len(raws))
		pack := func(*testing.B) error {
			for i, raw := range raws {
				blocks[i] = compress(blocks[i], raw, codec)
			}
			return nil
		}
		_ = pack(b)
		timeStep(b, "pack-"+name, events, pack)
		timeStep(b, "unpack-"+name, events, func(*testing.B) (failure error) {
			for _, block := range blocks {
				_, err := decompress(c.data, codec, block[1:])
				failure = cmp.Or(failure, err)
			}
			return failure
		})
	}
}
