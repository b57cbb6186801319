package state

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/varint"
)

// A reader must learn where its stream ended at a fork. The events show that only until they are trimmed, so each recovery and
// restore notes every stream's end. See journal/bugs/steps-after-a-restore-discard-a-trimmed-streams-rows.md.

const (
	// keptForks is how many of the latest recoveries and restores keep their note.
	keptForks = 4
	// endBytes hold a stream's next number and the log index of its last append.
	endBytes = 16
)

// forkEnds has the streams' ends at a log index, by id. It never changes, and a snapshot copies it in one piece.
type forkEnds struct {
	index uint64
	ends  []byte
}

// withPresentEnds returns what m.forks is to be after a recovery or a restore.
func (m *Machine) withPresentEnds() []forkEnds {
	ends := make([]byte, 0, m.shardCount*endBytes)
	for id := range wire.ShardID(m.shardCount) {
		end := m.endOf(id)
		ends = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(ends, end.next), end.lastAppend)
	}
	return slices.Concat(m.forks[max(len(m.forks)+1-keptForks, 0):], []forkEnds{{m.index, ends}})
}

// NextAt returns a stream's next number at a fork, or 0 if no note shows that.
func (l LogView) NextAt(id wire.ShardID, fork uint64) wire.Seq {
	i := slices.IndexFunc(l.forks, func(f forkEnds) bool { return f.index >= fork })
	if i < 0 {
		return 0
	}
	at, ends := int(id)*endBytes, l.forks[i].ends
	if at >= len(ends) {
		return 1
	} else if binary.LittleEndian.Uint64(ends[at+endBytes/2:]) > fork {
		return 0
	}
	return wire.Seq(binary.LittleEndian.Uint64(ends[at:]))
}

func (b *epochBook) appendForkEnds(to []byte) []byte {
	to = varint.Append(to, uint64(len(b.forks)))
	for _, f := range b.forks {
		to = appendBytes(varint.Append(to, f.index), f.ends)
	}
	return to
}

func (ld *loader) readForkEnds() {
	d := ld.from
	for range d.upTo(keptForks) {
		f := forkEnds{d.upTo(math.MaxUint64), slices.Clone(d.bytes(math.MaxInt32))}
		d.require(len(f.ends)%endBytes == 0, "the streams' ends at a fork are malformed")
		ld.forks = append(ld.forks, f)
	}
}
