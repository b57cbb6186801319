package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// A live worker whose handlers fail gives its shards back unasked, and as the least loaded member it is dealt them
// again. That is right if the fault is the shard's, or everyone's. If it is the worker's own, the worker goes on
// probation, so what it gives back goes to others, and it keeps what it can serve. journal/failing-handlers.md has the options.

const (
	// A member goes on probation at this many strikes of one shard. By then, a fault that all members share has shown in them too.
	suspectStrikes = 3
	// failingSample is how many of a member's shards speak for all of them.
	failingSample = 16
	// Probation is longer by firstPenalty, and by twice as much each time that the member fails again soon.
	firstPenalty, longestPenalty = 15 * time.Second, 8 * time.Minute
)

// failing says whether most of the member's handlers have lately failed.
func (h *holding) failing() bool { return h.session.renewed < h.failingUntil }

// penalized says whether the member is on probation for that.
func (h *holding) penalized() bool { return h.onProbation && h.penalty > 0 }

// fruitless says whether a shard has lately come back unasked, and its latest grant has stored nothing.
func (m *Machine) fruitless(id wire.ShardID) bool {
	sh := m.shard(id)
	return sh.strikes > 0 && sh.last == sh.before && m.Saves(id, sh.token) == 0 && m.seconds()-sh.granted < forgiveSeconds
}

// noteFailure follows the unasked return of a shard.
func (m *Machine) noteFailure(h *holding, id wire.ShardID) {
	if m.upgraded == 0 || h.onProbation || !m.fruitless(id) {
		return
	}
	sample, failed := min(h.kept, failingSample), 0
	for i := range sample {
		failed += one(m.fruitless(h.shards[i*h.kept/sample]))
	}
	if 2*failed <= sample {
		return
	}
	now, others := m.clock.now, h.pool.serving-one(h.filed.serving)
	h.failingUntil = now + forgiveSeconds*time.Second
	if m.shard(id).strikes < suspectStrikes || others == 0 {
		return
	}
	if h.age() > longestPenalty {
		h.penalty = 0
	}
	h.onProbation, h.since, h.penalty = true, now, min(max(2*h.penalty, firstPenalty), longestPenalty)
}
