package source

import (
	"math"
	"math/bits"
	"sort"
)

// random is SplitMix64. Unlike the generators of math/rand it costs nothing to seed, and each
// event seeds its own.
type random uint64

// What a generator is for. Each purpose draws independently of the others.
const (
	forArrival = iota
	forPayload
	forPreload
)

func (s *Source) random(purpose uint64, shard uint32, n uint64) random {
	return random(Mix(Mix(Mix(s.seed)+purpose<<32+uint64(shard)) ^ n))
}

// Mix is SplitMix64's finaliser. Unlike maphash, it gives the same in every process.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	return Mix(uint64(*r))
}

// uniform draws from [0, 1).
func (r *random) uniform() float64 { return float64(r.next()>>11) / (1 << 53) }

// below scales 64 random bits to [0, n).
func below(x, n uint64) uint64 {
	hi, _ := bits.Mul64(x, n)
	return hi
}

// permutation shuffles [0, n) without a table: a Feistel network over the next power of four,
// applied again until the result is in range.
type permutation struct {
	key  uint64
	n    uint32
	half int // bits in each half
}

const feistelRounds = 4

func newPermutation(seed uint64, n uint32) permutation {
	return permutation{key: Mix(^seed), n: n, half: (bits.Len32(n) + 1) / 2}
}

func (p permutation) round(i int, x uint32) uint32 {
	return uint32(Mix(p.key+uint64(i)<<32+uint64(x))) & (1<<p.half - 1)
}

func (p permutation) forward(x uint32) uint32 {
	for {
		l, r := x>>p.half, x&(1<<p.half-1)
		for i := range feistelRounds {
			l, r = r, l^p.round(i, r)
		}
		if x = l<<p.half | r; x < p.n {
			return x
		}
	}
}

func (p permutation) backward(x uint32) uint32 {
	for {
		l, r := x>>p.half, x&(1<<p.half-1)
		for i := feistelRounds - 1; i >= 0; i-- {
			l, r = r^p.round(i, l), l
		}
		if x = l<<p.half | r; x < p.n {
			return x
		}
	}
}

// zipf gives rank i, from 0, a weight of (i+1)^-exponent.
type zipf struct {
	exponent float64
	n        int
	head     [129]float64 // head[k] is the weight of the first k ranks
	total    float64
}

func newZipf(exponent float64, n int) zipf {
	z := zipf{exponent: exponent, n: n}
	for k := 1; k < len(z.head); k++ {
		z.head[k] = z.head[k-1] + math.Pow(float64(k), -exponent)
	}
	z.total = z.sum(n)
	return z
}

// sum returns the weight of the first k ranks. Past the head, an integral is right to 1 in a million.
func (z *zipf) sum(k int) float64 {
	last := len(z.head) - 1
	if k <= last {
		return z.head[k]
	}
	from, to, power := float64(last)+0.5, float64(k)+0.5, 1-z.exponent
	if power == 0 {
		return z.head[last] + math.Log(to/from)
	}
	return z.head[last] + (math.Pow(to, power)-math.Pow(from, power))/power
}

func (z *zipf) share(rank int) float64 { return math.Pow(float64(rank+1), -z.exponent) / z.total }

// quantile turns a uniform draw from [0, 1) into a rank.
func (z *zipf) quantile(u float64) int {
	return sort.Search(z.n-1, func(rank int) bool { return z.sum(rank+1) > u*z.total })
}
