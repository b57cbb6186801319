package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// addStream stands for a stream that was acquired by name, and perhaps released.
func (m *Machine) addStream(name string, sh shard) {
	id := m.takeIDs(1).first
	m.names.add(id, name)
	*m.editShard(id) = sh
}

func TestAnAdoptionByRowsPlansWhatOneByNamesDoes(t *testing.T) {
	byRows := 0
	for seed := range uint64(300) {
		m, random := newestRig(t).m, rand.New(rand.NewPCG(seed, 1))
		for range 12 {
			stem, first := []string{"p", "p", "q", "p/1", "pp"}[random.IntN(5)], random.IntN(2000)
			for number := first; number < first+random.IntN(4000); number++ {
				name, sh := fmt.Sprint(stem, "/", number), shard{token: wire.Token(random.IntN(1000)), cursorLen: uint8(one(random.IntN(500) == 0))}
				if _, exists := m.Lookup(name); !exists && random.IntN(200) > 0 {
					sh.phase = phase(one(random.IntN(1000) == 0))
					m.addStream(name, sh)
				}
			}
		}
		spec := &pb.PoolSpec{Name: "p", Shards: uint32(1500 + random.IntN(2000)), Partitions: uint32(random.IntN(2))}
		got, failed := m.planAdoption(spec)
		byRows += one(len(m.names.rows) > 1 && failed == nil)
		m.names.rows = nil
		if want, err := m.planAdoption(spec); !slices.Equal(got, want) || fmt.Sprint(failed) != fmt.Sprint(err) {
			t.Fatalf("seed %d: the plan is %v, %v, and not %v, %v", seed, got, failed, want, err)
		}
	}
	if byRows < 50 {
		t.Errorf("only %d plans went by rows", byRows)
	}
}

// BenchmarkAdoption gives the step in which a pool adopts 2 million free streams. Run it with -benchtime 5x.
func BenchmarkAdoption(b *testing.B) {
	const streams = 2_000_000
	for _, partitions := range []uint32{0, 1000} {
		b.Run(fmt.Sprint("partitions=", partitions), func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				f := startLatestFleet(b, 1, 1)
				for number := range streams {
					f.m.addStream(fmt.Sprint("scans/", number), shard{token: 1})
				}
				start := time.Now()
				f.must(&pb.PoolSpec{Name: "scans", Shards: streams, Partitions: partitions, Adopt: true})
				longest = max(longest, time.Since(start))
			}
			b.ReportMetric(float64(longest.Microseconds())/1000, "longest-ms")
		})
	}
}
