// Package source is the upstream queue that a scenario's workers consume. It stores nothing: when
// each event of a shard is due, and what it holds, are functions of the seed, the shard and the
// event's index. Any process can therefore take a shard over from a cursor, and the checker can
// work out what every stream must hold.
package source

import (
	"encoding/binary"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// Pool is the pool whose shards get the traffic.
const Pool = "scans"

// Name returns the name of the pool's shard with this index.
func Name(shard uint32) string { return Pool + "/" + strconv.FormatUint(uint64(shard), 10) }

// Index is the inverse of Name.
func Index(name string) (uint32, bool) {
	digits, ok := strings.CutPrefix(name, Pool+"/")
	shard, err := strconv.ParseUint(digits, 10, 32)
	return uint32(shard), ok && err == nil
}

// Times in this package count from the epoch, the start of the warm-up. Two values are special.
const (
	// Preloaded events are due before the run begins, whenever that is.
	Preloaded time.Duration = -1
	// Never follows a stream's last event.
	Never time.Duration = math.MaxInt64
)

// Source is one scenario's traffic. It is small, never changes, and is safe for concurrent use.
type Source struct {
	seed        uint64
	warmup, end time.Duration
	traffic     scenario.Traffic
	phases      []scenario.Phase
	ranks       permutation // ranks below len(traffic.Hot) are hot at first, and the rest follow skew
	skew        zipf
	skewRate    float64 // events a second on all shards but the hot ones
	sigma       float64 // of the logarithm of a payload's size
}

// New returns the traffic of a valid scenario.
func New(s *scenario.Scenario) *Source {
	const z99 = 2.3263478740408408 // the 99th percentile of the standard normal distribution
	src := &Source{
		seed:     s.Seed,
		warmup:   s.Warmup.Duration,
		end:      s.Warmup.Duration + s.Duration.Duration,
		traffic:  s.Traffic,
		phases:   s.Phases,
		ranks:    newPermutation(s.Seed, uint32(s.Fleet.Shards)),
		skew:     newZipf(s.Traffic.Zipf, s.Fleet.Shards-len(s.Traffic.Hot)),
		skewRate: s.Traffic.Rate,
		sigma:    math.Log(float64(s.Traffic.Payload.P99)/float64(s.Traffic.Payload.Median)) / z99,
	}
	for _, rate := range s.Traffic.Hot {
		src.skewRate -= rate
	}
	return src
}

// Shards returns the size of the pool.
func (s *Source) Shards() uint32 { return s.ranks.n }

// End returns when the timed part, and with it the traffic, ends.
func (s *Source) End() time.Duration { return s.end }

// Timed says whether a moment lies in the timed part.
func (s *Source) Timed(t time.Duration) bool { return t >= s.warmup && t < s.end }

// Position is a place in a shard's traffic. Event N belongs at number N+1 of the shard's stream.
type Position struct {
	N   uint64        // the index of the next event, from 0
	Due time.Duration // when it arrives
}

// AppendCursor encodes the position in at most 16 bytes.
func (p Position) AppendCursor(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, p.N), uint64(min(p.Due, cursorNever)-Preloaded))
}

// cursorNever stands for Never in a cursor, where it takes 7 bytes. No scenario lasts this long.
const cursorNever = 1 << 48

// Stream walks through the events of one shard.
type Stream struct {
	Position
	Shard   uint32
	rank    uint32
	rate    float64 // of its own rank, in events a second
	preload uint64  // how many of its events are Preloaded
}

// Stream returns a shard's stream, at its first event.
func (s *Source) Stream(shard uint32) Stream {
	st := Stream{Shard: shard, rank: s.ranks.forward(shard)}
	st.rate = s.rate(st.rank)
	if s.traffic.Preload > 0 {
		share := 1 / float64(s.Shards())
		if s.traffic.Rate > 0 {
			share = st.rate / s.traffic.Rate
		}
		r := s.random(forPreload, shard, 0)
		st.preload = uint64(share*float64(s.traffic.Preload) + r.uniform())
	}
	s.arrive(&st)
	return st
}

// Resume returns a shard's stream at a cursor, or at its first event if the cursor is empty. It
// returns false if the bytes are no cursor.
func (s *Source) Resume(shard uint32, cursor []byte) (Stream, bool) {
	st := s.Stream(shard)
	if len(cursor) == 0 {
		return st, true
	}
	n, i := binary.Uvarint(cursor)
	if i <= 0 {
		return st, false
	}
	due, j := binary.Uvarint(cursor[i:])
	if j <= 0 || i+j != len(cursor) || due > cursorNever+1 {
		return st, false
	}
	st.Position = Position{N: n, Due: time.Duration(due) + Preloaded}
	if st.Due == cursorNever {
		st.Due = Never
	}
	return st, true
}

// Advance moves to the next event.
func (s *Source) Advance(st *Stream) {
	st.N++
	s.arrive(st)
}

// arrive turns Due from the time of event N-1 into that of event N. Rates are constant in
// stretches, so a gap is an exponential draw that each stretch uses up at its own rate.
func (s *Source) arrive(st *Stream) {
	if st.N < st.preload {
		st.Due = Preloaded
		return
	}
	group := uint64(s.traffic.Group)
	if group > 1 && (st.N-st.preload)%group != 0 {
		return
	}
	r := s.random(forArrival, st.Shard, st.N)
	need := -math.Log(1-r.uniform()) * float64(group) * float64(time.Second)
	for t := max(st.Due, 0); t < s.end; {
		scale, until := s.scale(t)
		moves, nextMove := s.moves(t)
		until = min(until, nextMove)
		rate := st.rate
		if role := s.role(st.rank, moves); role != st.rank {
			rate = s.rate(role)
		}
		rate *= scale
		supply := rate * float64(until-t)
		if need < supply {
			st.Due = min(t+time.Duration(need/rate), until-1)
			return
		}
		need -= supply
		t = until
	}
	st.Due = Never
}

// scale returns the factor on all rates at t, and until when it holds.
func (s *Source) scale(t time.Duration) (scale float64, until time.Duration) {
	scale = 1
	for _, p := range s.phases {
		if at := s.warmup + p.At.Duration; at > t {
			return scale, min(at, s.end)
		}
		scale = p.Scale
	}
	return scale, s.end
}

// moves returns how often the hot shards have moved by t, and when they move next.
func (s *Source) moves(t time.Duration) (count uint64, next time.Duration) {
	every := s.traffic.HotMovesEvery.Duration
	if every == 0 {
		return 0, Never
	}
	n := max(t-s.warmup, 0) / every
	return uint64(n), s.warmup + (n+1)*every
}

// role returns the rank whose rate a rank has after some moves. The first hot shards swap places
// with ever different ones from the cold end, so the total rate never changes and role is its
// own inverse.
func (s *Source) role(rank uint32, moves uint64) uint32 {
	if moves == 0 {
		return rank
	}
	hot, last := uint64(len(s.traffic.Hot)), uint64(s.Shards()-1)
	rest := last + 1 - hot
	offset := (moves - 1) * hot % rest
	if r := uint64(rank); r < min(hot, rest) {
		return uint32(last - (offset+r)%rest)
	} else if slot := (last - r + rest - offset) % rest; r >= hot && slot < hot {
		return uint32(slot)
	}
	return rank
}

func (s *Source) rate(rank uint32) float64 {
	hot := s.traffic.Hot
	if int(rank) < len(hot) {
		return hot[rank]
	}
	return s.skewRate * s.skew.share(int(rank)-len(hot))
}

// Hot returns the shard that has the rate of an entry of traffic.hot at time t. If no shard is
// hot, slot 0 is the busiest one.
func (s *Source) Hot(slot int, t time.Duration) uint32 {
	moves, _ := s.moves(t)
	return s.ranks.backward(s.role(uint32(slot), moves))
}

// IsHot says whether the stream's next event arrives while its shard is a hot one.
func (s *Source) IsHot(st *Stream) bool {
	moves, _ := s.moves(st.Due)
	return int(s.role(st.rank, moves)) < len(s.traffic.Hot)
}

// Pick chooses a reader's shard at time t, given a uniform draw from [0, 1). The traffic's skew is
// that of the shards that are not hot.
func (s *Source) Pick(how scenario.Pick, u float64, t time.Duration) uint32 {
	hot := len(s.traffic.Hot)
	switch how {
	case scenario.PickHot:
		return s.Hot(int(u*float64(hot)), t)
	case scenario.PickTraffic:
		return s.ranks.backward(uint32(hot + s.skew.quantile(u)))
	default:
		return uint32(u * float64(s.Shards()))
	}
}
