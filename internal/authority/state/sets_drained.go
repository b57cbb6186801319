package state

import (
	"github.com/driftproof/driftproof/internal/net/wire"
)

// To cut its files at a fork, a node must know where each stream's events in its set end. A recovery records where the streams
// end, which is too late if the servers went back unnoticed, and went on in other sets while this one was away. That takes a move
// of slots, so a set that loses some records the ends too. They hold until it next stores an event.

// mostSharedEnds bounds what `set add` records for all sets together. It is part of the log's format.
const mostSharedEnds = 1 << 23

// noteDrained takes the slots' next owners.
func (m *Machine) noteDrained(next []byte) {
	var ends, lastAppends []uint64
	for slot, set := range m.slotOwners() {
		l := m.ledgers[set]
		if !m.has(drainedEnds) || next[slot] == set || l.removed() || l.DrainedEnds != nil || !l.Drained && m.livingSets()*m.shardCount > mostSharedEnds {
			continue
		} else if ends == nil {
			ends, lastAppends = m.streamEnds()
		}
		l.DrainedEnds, l.DrainedLastAppends = ends, lastAppends
	}
}

func (l *ledger) forgetDrained() { l.DrainedEnds, l.DrainedLastAppends = nil, nil }

// streamEnds returns each stream's next number, and the log index of its last append.
func (m *Machine) streamEnds() (ends, lastAppends []uint64) {
	for id := range wire.ShardID(m.shardCount) {
		_, next := m.Bounds(id)
		ends, lastAppends = append(ends, uint64(next)), append(lastAppends, m.LastAppend(id))
	}
	return ends, lastAppends
}

// DrainedEnds returns what streamEnds gave when a set was drained, or nil. It stays valid without the machine's lock.
func (ts *setTable) DrainedEnds(set wire.SetID) (ends, lastAppends []uint64) {
	return ts.ledgers[set].DrainedEnds, ts.ledgers[set].DrainedLastAppends
}
