package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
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
	// A trial holds up a share for as long as a handler takes to fail, so the penalty is at least this many times that.
	trialsPerPenalty = 8
)

// failing says whether most of the member's handlers have lately failed.
func (h *holding) failing() bool { return h.session.renewed < h.failingUntil }

// penalized says whether the member is on probation for that.
func (h *holding) penalized() bool { return h.onProbation && h.penalty > 0 }

func (m *Machine) heldFor(sh *shard) time.Duration {
	return time.Duration(m.seconds()-sh.granted&^movedTwice) * time.Second
}

// storedNothing says whether a shard's latest grant has stored neither an event nor a cursor.
func (st *streams) storedNothing(id wire.ShardID) bool {
	sh := st.shard(id)
	return sh.last == sh.before && st.Saves(id, sh.token) == 0
}

// failed says whether a shard has come back unasked, and its latest grant has stored nothing. Before version 3, time alone forgave that.
func (m *Machine) failed(id wire.ShardID) bool {
	sh := m.shard(id)
	return sh.strikes > 0 && m.storedNothing(id) && (m.has(slowFailures) || m.heldFor(sh) < forgiveSeconds*time.Second)
}

// noteFailure follows the unasked return of a shard.
func (m *Machine) noteFailure(h *holding, id wire.ShardID) {
	if !m.has(probation) || h.onProbation || !m.failed(id) {
		return
	}
	sample, failed := min(h.kept, failingSample), 0
	for i := range sample {
		failed += one(m.failed(h.shards[i*h.kept/sample]))
	}
	if 2*failed <= sample {
		if m.has(freshVerdicts) {
			h.failingUntil = 0 // or it would neither go on probation nor have its failing shards moved
		}
		return
	}
	now, others := m.clock.now, h.pool.serving-one(h.indexed.serving)
	took := m.heldFor(m.shard(id)) * time.Duration(one(m.has(slowFailures)))
	h.failingUntil = now + forgiveSeconds*time.Second + 2*took // past its next failure, however slow
	penalty := h.penalty * time.Duration(one(h.age() <= longestPenalty+2*took))
	failedTrial := penalty > 0 && took > time.Second // slow failures are too dear to wait for three again
	if m.shard(id).strikes < suspectStrikes && !failedTrial || others == 0 {
		return
	}
	h.onProbation, h.since, h.penalty = true, now, min(max(2*penalty, firstPenalty, trialsPerPenalty*took), longestPenalty)
}
