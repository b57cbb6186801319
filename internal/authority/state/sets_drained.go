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
	var ends *streamEnds
	for slot, set := range m.slotOwners() {
		l := m.ledgers[set]
		if !m.has(drainedEnds) || m.shardCount == 0 || next[slot] == set || l.removed() || l.ends != nil || !l.Drained && m.livingSets()*m.shardCount > mostSharedEnds {
			continue
		} else if ends == nil {
			ends = m.beginEnds()
		}
		l.ends = ends
	}
}

func (l *ledger) forgetDrained() { l.ends = nil }

// DrainedEnds returns the streamEnds of when a set was drained, or nil. They stay valid without the machine's lock.
func (m *Machine) DrainedEnds(set wire.SetID) (ends, lastAppends []uint64) {
	return m.ledgers[set].ends.lists(&m.streams)
}
