package state

import (
	"github.com/driftproof/driftproof/internal/net/wire"
)

// To cut its files at a fork, a node must know where each stream's events in its set end. A recovery records where the streams
// end, which is too late if the servers went back unnoticed, and went on in other sets while this one was away. That takes a drain,
// so a drain records the ends too. They hold until the set next stores an event.

func (m *Machine) noteDrained(l *ledger) {
	if m.has(drainedEnds) && !l.OnServers && !l.removed() && l.DrainedEnds == nil {
		l.DrainedEnds, l.DrainedLastAppends = m.streamEnds()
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
