package storage

import (
	"io"
	"log/slog"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// BenchmarkParcels looks parcels up among -events events in unmerged runs. The payloads are zeros, so that 200 million take only 5 GB.
func BenchmarkParcels(b *testing.B) {
	const streams, each = 400_000, 3
	fs, windows := disk.Dir(b.TempDir()), uint64(*benchEvents+streams*each-1)/(streams*each)
	c, err := catalog.Open(fs, slog.New(slog.DiscardHandler))
	must(b, err)
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for w := range windows {
		writers.Go(func() error {
			h, events := run.Header{Extent: run.Extent{After: catalog.Origin + w, Through: catalog.Origin + w + 1, AfterDigest: w, Digest: w + 1}}, make([]Event, each)
			spans := &madeUp{streams: streams, eventsOf: func(id wire.ShardID) []Event {
				for i := range events {
					subject := parcel(int(hash(w, uint64(id), uint64(i)) % (windows * streams * each / benchScans)))
					events[i] = Event{Seq: wire.Seq(int(w)*each + i + 1), Token: 1, Index: h.Through, SubjectLen: uint8(len(subject)),
						Data: append(append(events[i].Data[:0], subject...), zeros[:200]...)}
				}
				return events
			}}
			draft, err := c.Draft(func(dst io.Writer) (catalog.Run, error) {
				info, err := run.Write(b.Context(), dst, run.Contents{Header: h, Spans: spans, Ended: noRanges, Version3: true})
				return catalog.Run{Info: info}, err
			})
			if err != nil {
				return err
			}
			return c.Install(draft)
		})
	}
	must(b, writers.Wait())
	c.Close()
	network := transport.New(transport.Config{Cluster: "test", Self: 1})
	defer network.Close()
	n, err := Open(Config{ID: 1, FS: fs, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler), Net: network})
	must(b, err)
	defer n.Close()
	at := At{catalog.Origin + windows, windows}
	n.UpdateLedger(&pb.LedgerUpdate{After: at.Index, Through: at.Index, State: &pb.SetState{Sealed: at.Index, SealedDigest: at.Digest,
		SealedWindows: windows, Members: []*pb.SetMember{{Id: 1, Incarnation: n.incarnation.Load()}}}})
	benchLookups(b, n.Set(0), at)
}
