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
	// A whole piece of a note fills a snapshot's block.
	notePieceEnds  = blockTarget / endBytes
	notePieceBytes = notePieceEnds * endBytes
)

// forkEnds has the streams' ends at a log index, by id. It never changes, so snapshots share it.
type forkEnds struct {
	index  uint64
	count  int
	pieces [][]byte
}

// withPresentEnds returns what m.forks is to be after a recovery or a restore.
func (m *Machine) withPresentEnds() []forkEnds {
	ends := make([]byte, 0, m.shardCount*endBytes)
	for id := range wire.ShardID(m.shardCount) {
		end := m.endOf(id)
		ends = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(ends, end.next), end.lastAppend)
	}
	return slices.Concat(m.forks[max(len(m.forks)+1-keptForks, 0):], []forkEnds{{m.index, m.shardCount, slices.Collect(slices.Chunk(ends, notePieceBytes))}})
}

// NextAt returns a stream's next number at a fork, or 0 if no note shows that.
func (l LogView) NextAt(id wire.ShardID, fork uint64) wire.Seq {
	i := slices.IndexFunc(l.forks, func(f forkEnds) bool { return f.index >= fork })
	if i < 0 {
		return 0
	}
	if int(id) >= l.forks[i].count {
		return 1
	}
	end := l.forks[i].pieces[id/notePieceEnds][id%notePieceEnds*endBytes:]
	if binary.LittleEndian.Uint64(end[endBytes/2:]) > fork {
		return 0
	}
	return wire.Seq(binary.LittleEndian.Uint64(end))
}

func (b *epochBook) appendForkEnds(to []byte) []byte {
	to = varint.Append(to, uint64(len(b.forks)))
	for _, f := range b.forks {
		to = varint.Append(varint.Append(to, f.index), uint64(f.count))
	}
	return to
}

func (ld *loader) readForkEnds() {
	d := ld.from
	for range d.upTo(keptForks) {
		ld.forks = append(ld.forks, forkEnds{index: d.any(), count: int(d.upTo(math.MaxInt32))})
	}
}

// forkPieces returns a snapshot's last items.
func (m *Machine) forkPieces() [][]byte {
	if !m.has(notedForks) { // a restore takes its note at any version, but the head then lists none
		return nil
	}
	var pieces [][]byte
	for _, f := range m.forks {
		pieces = append(pieces, f.pieces...)
	}
	return pieces
}

func (ld *loader) loadForkPieces() {
	d := ld.from
	for i := range ld.forks {
		f := &ld.forks[i]
		for left := f.count; left > 0 && d.item(); left -= notePieceEnds {
			piece := slices.Clone(d.bytes(notePieceBytes))
			d.require(len(piece) == min(left, notePieceEnds)*endBytes, "the streams' ends at a fork are malformed")
			f.pieces = append(f.pieces, piece)
		}
	}
}
