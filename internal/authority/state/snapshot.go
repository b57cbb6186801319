package state

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/version"
)

// A snapshot is its magic and version, then blocks: length u32, CRC-32C u32, whole items. The items
// are the head; the keys, retention rules, archived runs and stamps; the sets and their verdicts; the shards by id, a chunk to an
// item; the sessions by id; and the pieces of the streams' ends at forks. records.go has their layouts. Version 1 has no stamps, no sets and no indexes of trims.
// Version 2 does not record the cluster's version. Later versions add sections to the head, and each is
// written only once the cluster has that version.
const (
	snapshotMagic   = "DPSTATE"
	snapshotVersion = version.V8
	blockHeader     = 8
	// blockTarget is about 100 µs of work.
	blockTarget = 24 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Snapshot writes out the state as it was at BeginSnapshot, a little at a time, while entries go on
// being applied. Before a record that it has yet to write changes for the first time, it saves the old
// one. It writes records in a fixed order, so its bytes do not depend on what happens meanwhile.
type Snapshot struct {
	// OnShard, if set, is told each shard's token and first kept number as they are written, in the order of the ids.
	OnShard func(token wire.Token, first wire.Seq)

	m        *Machine // nil once it is finished
	format   uint8
	index    uint64
	head     []byte
	messages []proto.Message
	detached int           // so many of the messages fill their blocks by themselves
	copying  []*streamEnds // must be complete before the messages are written
	drained  drainedRecords
	extents  []extent
	spare    []idRange

	// archive is the machine's own list, which may be long. It comes after so many of the messages.
	archive       []*pb.ArchivedRun
	beforeArchive int

	shards, nextShard int
	savedShards       [sets.Max][]*savedChunk // by set, and then by chunk

	slots, nextSlot sessionID
	savedSessions   map[sessionID][]byte

	forkPieces [][]byte
}

// savedChunk holds the old records of some of a chunk's shards, each as place u16, the index of the entry that
// changed it u64, length u8, record. Several sets may have saved one shard, and then the earliest entry's counts.
type savedChunk struct {
	has     [chunkSize / 64]uint64
	records []byte
}

const savedHeader = 11

// BeginSnapshot opens a snapshot. Call Next until it is done, or else Abort. Several may be open.
func (m *Machine) BeginSnapshot() *Snapshot { return m.beginSnapshot(false) }

// BeginBackup is BeginSnapshot just after a cut of every set, for one who also takes the runs through it.
func (m *Machine) BeginBackup() *Snapshot { return m.beginSnapshot(true) }

func (m *Machine) beginSnapshot(backup bool) *Snapshot {
	s := &Snapshot{m: m, format: min(max(m.version, version.First), snapshotVersion), index: m.index, head: m.appendHead(nil), extents: m.extents,
		shards: m.shardCount, spare: m.spare,
		slots: sessionID(len(m.sessions)), nextSlot: 1, savedSessions: map[sessionID][]byte{}, forkPieces: m.forkPieces()}
	s.messages = appendMessages(appendMessages(nil, m.keys), m.rules)
	s.archive, s.beforeArchive, s.messages = m.archive, len(s.messages), appendMessages(s.messages, m.stamps.latest)
	ofSets, drained, large := m.setsMessages(backup)
	if s.copying, s.drained = slices.Clone(m.copying), drained; large {
		s.detached = len(s.messages) + 1
	}
	s.messages = append(s.messages, ofSets...)
	m.snapshots = append(m.snapshots, s)
	return s
}

func appendMessages[M proto.Message](dst []proto.Message, messages []M) []proto.Message {
	for _, msg := range messages {
		dst = append(dst, msg)
	}
	return dst
}

// NeedsMachine reports whether the next call of Next must be kept apart from Apply. Those that take long need not.
func (s *Snapshot) NeedsMachine() bool {
	if s.recordsWritten() { // of so many pieces, one that is not the last is whole, so the next block does not close the snapshot
		return len(s.forkPieces) <= keptForks
	}
	return len(s.copying) > 0 || s.detached == 0
}

// Next returns the next bytes of the snapshot, if any, in buf's memory if they fit, and whether they are the last.
func (s *Snapshot) Next(buf []byte) (chunk []byte, done bool) {
	b := buf[:0]
	if s.m == nil {
		return b, true
	} else if len(s.copying) > 0 {
		if s.copying[0].copySome(&s.m.streams, endsInAStep) {
			s.copying = s.copying[1:]
		}
		return b, false
	}
	if s.head != nil {
		s.drained.fill()
		b = append(append(b, snapshotMagic...), s.format)
	}
	start := len(b)
	b = append(b, make([]byte, blockHeader)...)
	// Spare ids add no bytes. Any other id adds at least one, so only they can reach the second bound.
	for first := s.nextShard; len(b) < blockTarget && s.nextShard-first < 4*blockTarget && !s.written(); {
		b = s.appendItem(b)
	}
	body := b[start+blockHeader:]
	binary.LittleEndian.PutUint32(b[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(b[start+4:], crc32.Checksum(body, castagnoli))
	if done = s.written(); done {
		s.Abort()
	}
	return b, done
}

// Abort closes the snapshot, so that the machine stops saving records for it. It may be called twice.
func (s *Snapshot) Abort() {
	if s.m != nil {
		s.m.snapshots = slices.DeleteFunc(s.m.snapshots, func(open *Snapshot) bool { return open == s })
		*s = Snapshot{}
	}
}

func (s *Snapshot) written() bool { return s.recordsWritten() && len(s.forkPieces) == 0 }

func (s *Snapshot) recordsWritten() bool {
	return s.head == nil && len(s.messages)+len(s.archive) == 0 && s.nextShard == s.shards && s.nextSlot == s.slots
}

func (s *Snapshot) appendItem(b []byte) []byte {
	switch {
	case s.head != nil:
		b, s.head = append(b, s.head...), nil
	case s.beforeArchive == 0 && len(s.archive) > 0:
		b, s.archive = appendBytes(b, wire.AppendMessage(nil, s.archive[0])), s.archive[1:]
	case len(s.messages) > 0:
		b, s.messages = appendBytes(b, wire.AppendMessage(nil, s.messages[0])), s.messages[1:]
		s.detached, s.beforeArchive = max(s.detached-1, 0), max(s.beforeArchive-1, 0)
	case s.nextShard < s.shards:
		b = s.appendChunk(b)
	case s.nextSlot == s.slots:
		b, s.forkPieces = appendBytes(b, s.forkPieces[0]), s.forkPieces[1:]
	default:
		if saved, ok := s.savedSessions[s.nextSlot]; ok {
			b = append(b, saved...)
			delete(s.savedSessions, s.nextSlot)
		} else {
			b = appendSession(b, s.m.sessions[s.nextSlot], s.format)
		}
		s.nextSlot++
	}
	return b
}

func (s *Snapshot) appendChunk(b []byte) []byte {
	m, c := s.m, s.nextShard/chunkSize
	var saved [chunkSize][]byte // each from its header on
	for _, ofSet := range s.savedShards[:] {
		if ofSet == nil || ofSet[c] == nil {
			continue
		}
		for r := ofSet[c].records; len(r) > 0; r = r[savedHeader+int(r[savedHeader-1]):] {
			if old := &saved[binary.LittleEndian.Uint16(r)]; *old == nil || binary.LittleEndian.Uint64(r[2:]) < binary.LittleEndian.Uint64((*old)[2:]) {
				*old = r
			}
		}
		ofSet[c] = nil
	}
	for end := min(s.nextShard+chunkSize, s.shards); s.nextShard < end; s.nextShard++ {
		id := wire.ShardID(s.nextShard)
		if skipSpare(s.spare, id) != id {
			if s.OnShard != nil {
				s.OnShard(0, 1)
			}
			continue
		}
		if findExtent(s.extents, id) == nil {
			b = appendBytes(b, m.names.of(id))
		}
		start := len(b)
		if r := saved[id%chunkSize]; r != nil {
			b = append(b, r[savedHeader:][:r[savedHeader-1]]...)
		} else {
			b = m.appendShard(b, id)
		}
		if s.OnShard != nil {
			s.OnShard(peekShard(b[start:]))
		}
	}
	return b
}

func (s *Snapshot) saveShard(by *step, id wire.ShardID) {
	if int(id) < s.nextShard || int(id) >= s.shards || s.m.LastAppend(id) > s.index { // that append has saved it
		return
	}
	ofSet := &s.savedShards[by.worker]
	if *ofSet == nil {
		*ofSet = make([]*savedChunk, s.shards/chunkSize+1)
	}
	saved, i := (*ofSet)[id/chunkSize], id%chunkSize
	if saved == nil {
		saved = &savedChunk{}
		(*ofSet)[id/chunkSize] = saved
	}
	if saved.has[i/64]&(1<<(i%64)) == 0 {
		saved.has[i/64] |= 1 << (i % 64)
		b := append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(saved.records, uint16(i)), by.index), 0)
		saved.records = s.m.appendShard(b, id)
		saved.records[len(b)-1] = byte(len(saved.records) - len(b)) // at most 240
	}
}

func (s *Snapshot) saveSession(at sessionID) {
	if at < s.nextSlot || at >= s.slots {
		return
	}
	if _, ok := s.savedSessions[at]; !ok {
		s.savedSessions[at] = appendSession(nil, s.m.sessions[at], s.format)
	}
}
