package nodesim

import (
	"hash/fnv"
	"math/rand/v2"
	"sync"
	"time"
)

// dice are safe for concurrent use. Each actor has its own, so that its choices depend on the seed
// and not on the order in which goroutines ran.
type dice struct{ *rand.Rand }

type lockedSource struct {
	mu sync.Mutex
	rand.PCG
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.PCG.Uint64()
}

func newDice(seed uint64, actor string) dice {
	name, source := fnv.New64a(), new(lockedSource)
	name.Write([]byte(actor))
	source.Seed(seed, name.Sum64())
	return dice{rand.New(source)}
}

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

// upTo returns a duration below one of the limits, so that short and long ones are both common.
func (d dice) upTo(limits ...time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(pick(d, limits...))))
}

func (d dice) outage() time.Duration {
	return d.upTo(50*time.Millisecond, 500*time.Millisecond, 2*time.Second, 5*time.Second)
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
