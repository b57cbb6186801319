package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// load says what the fleet sends. Every host is given the same.
type load struct {
	shards          int
	rate, hot       float64
	start           int64
	length, backlog time.Duration
}

func (l load) begin() time.Time { return time.Unix(l.start, 0) }
func (l load) end() time.Time   { return l.begin().Add(l.length) }

// schedule says when a shard's event k is due. Any holder computes the same, so a cursor can replay it.
func (l load) schedule(index int) func(k uint64) time.Time {
	n, begin := float64(l.shards), l.begin()
	rank := float64(uint64(index)*2654435761%uint64(l.shards) + 1)
	each := l.rate * math.Pow(rank, -0.9) / (10*(math.Pow(n, 0.1)-1) + 0.57)
	if index == 0 {
		each, begin = l.hot, begin.Add(-l.backlog)
	}
	return func(k uint64) time.Time {
		jitter := rand.New(rand.NewPCG(uint64(index), k)).Float64()
		return begin.Add(time.Duration(min((float64(k-1)+jitter)/each, 1e6) * 1e9))
	}
}

func scan(index int, k uint64) []byte {
	r := rand.New(rand.NewPCG(k, uint64(index)))
	return fmt.Appendf(nil, `{"id":"%016x%016x","shard":%d,"n":%d,"parcel":"HL%012d","step":%q,"site":"NLRTM-%03d","device":"gate-%05d","lat":51.%05d,"lon":4.%05d,"grams":%d}`,
		r.Uint64(), r.Uint64(), index, k, r.IntN(1e12), []string{"arrived", "loaded", "departed", "sorted"}[r.IntN(4)],
		r.IntN(300), r.IntN(4e4), r.IntN(1e5), r.IntN(1e5), r.IntN(3e4))
}
