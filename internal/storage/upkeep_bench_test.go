package storage

import (
	"bytes"
	"io"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	lab "github.com/driftproof/driftproof/internal/testing/lab/source"
)

// madeUp is a run.Cursor that gives each stream one span.
type madeUp struct {
	streams, next wire.ShardID
	eventsOf      func(wire.ShardID) []Event
	events        []Event
}

func (m *madeUp) Next() bool {
	for m.events = nil; len(m.events) == 0 && m.next < m.streams; m.next++ {
		m.events = m.eventsOf(m.next)
	}
	return len(m.events) > 0
}

func (m *madeUp) Span() run.Span           { return run.SpanOf(m.next-1, m.events) }
func (m *madeUp) Events() ([]Event, error) { return m.events, nil }
func (*madeUp) Err() error                 { return nil }
func (*madeUp) Close()                     {}

func noRanges(func(wire.Range, error) bool) {}

// At 500,000 events a second, a window is cut this often.
const windowLasts = 2300 * time.Millisecond

// writeHistory writes the runs that so many windows leave at that rate, with one event of each stream in each. It returns how many.
func writeHistory(b *testing.B, fs disk.FS, windows uint64, streams wire.ShardID) (runs wire.Seq) {
	c, err := catalog.Open(fs, slog.New(slog.DiscardHandler))
	must(b, err)
	defer c.Close()
	for at := uint64(0); at < windows; {
		level, size := uint8(2), uint64(256)
		if windows-at < plan.MaxUnmerged+16 {
			level, size = 0, 1
		} else if windows-at < plan.MaxUnmerged*17+256 {
			level, size = 1, 16
		}
		runs++
		h := run.Header{Extent: run.Extent{After: catalog.Origin + at, Through: catalog.Origin + at + size, Level: level, AfterDigest: at, Digest: at + size},
			StartMilli: int64(at) * windowLasts.Milliseconds(), EndMilli: int64(at+size) * windowLasts.Milliseconds()}
		event := []Event{{Seq: runs, Token: 1, Index: h.Through, ServiceMilli: h.EndMilli, Data: []byte("an event")}}
		draft, err := c.Draft(func(dst io.Writer) (catalog.Run, error) {
			info, err := run.Write(b.Context(), dst, run.Contents{Header: h, Ended: noRanges,
				Spans: &madeUp{streams: streams, eventsOf: func(wire.ShardID) []Event { return event }}})
			return catalog.Run{Info: info}, err
		})
		must(b, err)
		must(b, c.Install(draft))
		at += size
	}
	return runs
}

// BenchmarkUpkeep gives what a node reads, and the CPU time that it takes, with a week's count of runs and with a tenth of a week's.
func BenchmarkUpkeep(b *testing.B) {
	const streams, week = 20_000, uint64(7 * 24 * time.Hour / windowLasts)
	for name, windows := range map[string]uint64{"tenth": week / 10, "week": week} {
		b.Run(name, func(b *testing.B) {
			fs := &readsFS{FS: disk.Dir(b.TempDir())}
			runs, sealed, now := writeHistory(b, fs, windows, streams), At{catalog.Origin + windows, windows}, time.Duration(windows)*windowLasts
			measure := func(step string, times int, work func(i int)) {
				runtime.GC()
				began := cpuTime()
				read := fs.during(func() {
					for i := range times {
						work(i)
					}
				})
				b.ReportMetric(float64(cpuTime()-began)/1e6/float64(times), step+"-ms")
				b.ReportMetric(float64(read)/1024/float64(times), step+"-KiB")
			}
			heap := func() float64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return float64(stats.HeapAlloc) / (1 << 20)
			}
			network := transport.New(transport.Config{Cluster: "test", Self: 1})
			defer network.Close()
			var n *Node
			var err error
			before := heap()
			measure("restart", 1, func(int) {
				n, err = Open(Config{ID: 1, FS: fs, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler), Net: network})
				must(b, err)
				n.UpdateLedger(&pb.LedgerUpdate{After: sealed.Index, Through: sealed.Index, State: &pb.SetState{Sealed: sealed.Index, SealedDigest: sealed.Digest,
					SealedWindows: windows, Members: []*pb.SetMember{{Id: 1, Incarnation: n.incarnation.Load()}}}})
			})
			defer n.Close()
			h := n.Set(0)
			measure("cold-read", 1, func(int) {
				must(b, h.Read(b.Context(), sealed, 7, runs/3, runs/3+10, sealed.Index, func(Event) bool { return true }))
			})

			// One stream is trimmed over and over. Then a hundred keep an hour, and the others all.
			trimmed := func(i int) {
				must(b, h.Tidy(b.Context(), sealed, JobReclaim, Trims{Last: uint64(i + 1), First: func(id wire.ShardID) wire.Seq { return 1 + wire.Seq(i)*wire.Seq(1-min(id, 1)) }}))
			}
			measure("first-trims", 50, trimmed)
			measure("later-trims", 50, func(i int) { trimmed(50 + i) })
			const age, step = time.Hour, time.Hour / 32
			firsts, since := make([]wire.Seq, streams), time.Duration(0)
			sweep := func(i int) {
				must(b, h.Expire(b.Context(), sealed, Retention{Streams: streams, Now: now + time.Duration(i)*step, Since: since,
					Limit: func(id wire.ShardID) Limit { return Limit{Age: age * time.Duration(1-min(id/100, 1))} },
					First: func(id wire.ShardID) wire.Seq { return max(firsts[id], 1) },
					Trim:  func(id wire.ShardID, before wire.Seq) error { firsts[id] = max(firsts[id], before); return nil }}))
				since = now + time.Duration(i)*step
			}
			measure("first-sweep", 1, sweep)
			measure("later-sweep", 10, func(i int) { sweep(1 + i) })
			b.ReportMetric(heap()-before, "heap-MiB")
			b.ReportMetric(float64(runs), "runs")
		})
	}
}

// BenchmarkErase rewrites a merged run of driftlab's events without its busiest stream, which has a tenth of them.
func BenchmarkErase(b *testing.B) {
	const streams, each = 100_000, 18
	sc, err := scenario.Parse([]byte(harborline))
	must(b, err)
	traffic := lab.New(sc)
	var file bytes.Buffer
	info, err := run.Write(b.Context(), &file, run.Contents{Header: run.Header{Extent: run.Extent{After: 1, Through: 2, Level: 1, Digest: 1}}, Ended: noRanges,
		Spans: &madeUp{streams: streams, eventsOf: func(id wire.ShardID) (events []Event) {
			for seq := wire.Seq(1); seq <= each || id == 0 && seq <= streams*each/9; seq++ {
				events = append(events, Event{Seq: seq, Token: 1, Index: 2, Data: traffic.AppendPayload(nil, uint32(id), uint64(seq-1))})
			}
			return events
		}}})
	must(b, err)
	r, err := run.Open(info, bytes.NewReader(file.Bytes()))
	must(b, err)
	first := func(id wire.ShardID) wire.Seq { return 1 + wire.Seq(1-min(id, 1))<<40 }
	began := cpuTime()
	for b.Loop() {
		kept, err := r.WriteKept(b.Context(), io.Discard, bytes.NewReader(file.Bytes()), first, nil)
		if must(b, err); kept.Events != streams*each-each {
			b.Fatalf("it kept %d events", kept.Events)
		}
	}
	b.ReportMetric(float64(cpuTime()-began)/float64(b.N)/float64(info.Events), "cpu-ns/event")
}
