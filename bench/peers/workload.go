package main

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const (
	eventBytes = 200
	hotShard   = 0
	hotShare   = 0.1
)

var epoch = time.Now()

// now is the driver's clock.
func now() time.Duration { return time.Since(epoch) }

type event struct {
	shard uint32
	seq   uint32 // its number in the shard, from 1
	due   time.Duration
}

// workload says what the events hold and which connection sends them. Connection 0 owns only the
// hot shard, and the other shards are dealt to the other connections in turn.
type workload struct {
	seed          uint64
	shards, conns int
	scans         *source.Source
}

func newWorkload(seed uint64, shards, conns int) *workload {
	return &workload{seed: seed, shards: shards, conns: conns, scans: source.New(&scenario.Scenario{
		Seed:    seed,
		Fleet:   scenario.Fleet{Shards: shards},
		Traffic: scenario.Traffic{Payload: scenario.Payload{Median: eventBytes, P99: eventBytes, Max: eventBytes}},
	})}
}

// place returns the connection that owns a shard, and the shard's index among those that it owns.
func (w *workload) place(shard uint32) (conn, index uint32) {
	if shard == hotShard {
		return 0, 0
	}
	others := uint32(w.conns - 1)
	return 1 + (shard-1)%others, (shard - 1) / others
}

// shardAt is the inverse of place.
func (w *workload) shardAt(conn, index int) uint32 { return uint32(conn + index*(w.conns-1)) }

// owned returns how many shards a connection owns.
func (w *workload) owned(conn int) int {
	if conn == 0 {
		return 1
	}
	return (w.shards-1-conn)/(w.conns-1) + 1
}

func (w *workload) appendPayload(dst []byte, e event) []byte {
	return w.scans.AppendPayload(dst, e.shard, uint64(e.seq))
}

// picker draws the shard of each event: the hot one a tenth of the time, and otherwise Zipf 0.9 by
// the inverse of its continuous distribution, whose power is 1/(1-0.9) = 10.
type picker struct {
	random    rand.PCG
	low, span float64
	last      uint32
}

// picker returns a sequence that depends only on the seed, the number of shards and the stream.
func (w *workload) picker(stream uint64) picker {
	low, high := math.Pow(0.5, 0.1), math.Pow(float64(w.shards)-0.5, 0.1)
	return picker{random: *rand.NewPCG(w.seed, stream), low: low, span: (high - low) / (1 - hotShare), last: uint32(w.shards - 1)}
}

func (p *picker) next() uint32 {
	u := float64(p.random.Uint64()>>11)/(1<<53) - hotShare
	if u < 0 {
		return hotShard
	}
	x := p.low + u*p.span
	x2 := x * x
	x4 := x2 * x2
	return min(max(uint32(x4*x4*x2+0.5), 1), p.last)
}
