package window

import (
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	lab "github.com/driftproof/driftproof/internal/testing/lab/source"
)

const benchBundles, benchAppends, benchStreams = 4000, 250, 2_000_000

// harborline returns the bodies of a window's bundles. One stream has a tenth of the events, and the others follow Zipf's law with 0.9.
func harborline(b *testing.B) (bodies [][]byte) {
	sc, err := scenario.Parse([]byte(`name = "window"
		duration = "1s"
		fleet = { machines = 1, workers = 1, shards = 1, lease = "10s" }
		traffic = { rate = 1, payload = { median = 200, p99 = 600, max = 4096 } }`))
	if err != nil {
		b.Fatal(err)
	}
	traffic, random, counts := lab.New(sc), rand.New(rand.NewPCG(1, 2)), make([]wire.Seq, benchStreams)
	var payload, coded []byte
	for range benchBundles {
		var builder wire.BundleBuilder
		for range benchAppends {
			var id wire.ShardID
			if random.IntN(10) > 0 {
				id = wire.ShardID(uint64(math.Pow(1+random.Float64()*(math.Pow(benchStreams, 0.1)-1), 10)) * 2654435761 % benchStreams)
			}
			counts[id]++
			payload = traffic.AppendPayload(payload[:0], uint32(id), uint64(counts[id]))
			coded = wire.AppendAbout(coded[:0], "", payload)
			builder.Add(&wire.Append{Shard: id, Token: 1, Seq: counts[id], Count: 1, Cursor: payload[9:17]}, coded)
		}
		bodies = append(bodies, builder.AppendStored(nil))
	}
	return bodies
}

// BenchmarkSeal times the steps from a window's bundles to its run, with no disk.
func BenchmarkSeal(b *testing.B) {
	bodies := harborline(b)
	step := func(name string, work func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := work(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchBundles*benchAppends), "ns/event")
		})
	}
	var verdicts []*pb.Verdict
	for i, body := range bodies {
		n := int64(i + 1)
		verdicts = append(verdicts, &pb.Verdict{Index: uint64(n), Digest: uint64(n), UnixMs: n / 2, ServiceMs: n / 2, Name: []byte{1}, Sum: wire.BundleSum(body), Fingerprinted: true})
	}
	w := new(Window)
	index := func() error {
		var bundle wire.Bundle
		earlier := w
		w = new(Window)
		w.SizeLike(earlier)
		for i, v := range verdicts {
			if err := bundle.Parse(bodies[i]); err != nil {
				return err
			}
			w.Add(v)
			w.Index(&bundle, len(bodies[i]))
		}
		return nil
	}
	if err := index(); err != nil {
		b.Fatal(err)
	}
	sorted := func(use func(*Sorted) error) func() error {
		return func() error {
			s, err := w.Sort(b.Context(), 0, benchBundles, 0, func(v *pb.Verdict, _ *[]byte) ([]byte, error) { return bodies[v.GetIndex()-1], nil })
			if err != nil {
				return err
			}
			defer s.Close()
			return use(s)
		}
	}
	defer FreeSpare()
	step("index", index)
	step("sort", sorted(func(*Sorted) error { return nil }))
	step("sort-and-write", sorted(func(s *Sorted) error {
		_, err := run.Write(b.Context(), io.Discard, run.Contents{Header: w.Header(), Spans: s.Seek(0, 0), Ended: s.Ended, Version3: true})
		return err
	}))
}
