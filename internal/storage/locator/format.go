// Package locator says in which archived runs a stream or a subject is, and where in them, so that a lookup opens no other.
//
// A locator covers some runs, and lies in the archive beside them. Sixteen runs get one of their own, and four locators of a size
// are merged, so a set has a few for each power of four, and a lookup asks them all at once. A locator is derived data. It names each
// run in full, checksum and all, and says nothing of any other: a run that has been rewritten, or that no locator covers, is read directly.
// See journal/locators.md.
//
// A locator is a head and some parts, each an object that never changes. The head is written last. It is
//
//	magic | version u8 | numbers | checksum u32
//
// whose uvarints are the id, the generation, each table's shape, the parts' sizes, and the runs. There are two tables, of subjects and of streams.
// Each spreads its keys evenly and in order over slots of one size, so a key's slot is found with no directory. Each part is
//
//	its slots of subjects | its slots of streams | overflow
//
// A slot has the size of its bucket u32, the bucket's offset in the part u64, or 0 if it follows in the slot, and a checksum u32
// of the id, the slot's number and the bucket. A bucket has entries in order, as uvarints:
//
//	twice the step from the previous run, plus 1 | page | at [| count]      for the same key as the previous entry
//	twice the run | step from the previous key | page | at [| count]        for another
//
// Only the table of streams has counts. There, page and at are signed steps from the previous entry of the key, and from its end.
package locator

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/varint"
)

const (
	magic   = "DPLOC\r\n"
	version = 1

	// With keys of 48 bits, 5 billion subjects send one lookup in 50,000 to a block in vain.
	keyBits  = 48
	slotHead = 16
	// Parsers refuse anything larger, before they allocate.
	maxHead, maxBucket, maxSlot = 1 << 30, 256 << 20, 64 << 10
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// ErrDamaged is wrapped by every error about a locator's bytes.
	ErrDamaged = errors.New("the locator is damaged")
)

// ID is random, so no name is ever used twice.
type ID uint64

// ParseName returns the locator that an object belongs to, be it whole or an unfinished upload.
func ParseName(name string) (_ ID, ok bool) {
	stem, _, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(stem, 16, 64)
	return ID(id), err == nil && len(stem) == 16
}

func (id ID) partName(part int) string { return fmt.Sprintf("%016x.%d", uint64(id), part) }

// headName has the head's size, so that one request reads it.
func (id ID) headName(size int) string { return fmt.Sprintf("%016x.head-%d", uint64(id), size) }

func parseHeadName(name string) (_ ID, size int, ok bool) {
	id, _ := ParseName(name)
	_, digits, _ := strings.Cut(name, ".head-")
	size, _ = strconv.Atoi(digits)
	return id, size, size > 0 && size <= maxHead && name == id.headName(size)
}

type table int

const (
	subjects table = iota
	streams
	tables
)

func subjectKey(subject []byte) uint64 { return wire.SubjectHash(subject) >> (64 - keyBits) }

// streamKey spreads the ids, and gives no two the same key. The key after it is that of the stream's ended ranges.
func streamKey(id wire.ShardID) uint64 { return uint64(uint32(id)*0x9e3779b1) << (keyBits - 32) }
func endedKey(id wire.ShardID) uint64  { return streamKey(id) + 1 }

// Entry says where a key is in one run.
type Entry struct {
	key uint64
	run uint32
	// Page is the span page of a stream's first event, or that of one of a subject's blocks, or else Many.
	Page uint32
	// At is the stream's first number, or the block's stretch as run.FileCursor.Place gives it, or the lowest token that has ended.
	At uint64
	// Count is how many events the stream has. It is 0 if any is gone, or lies in another set.
	Count uint64
}

// Many is the only Page of a subject that is in more than mostPlaces stretches of a run. The run's own index has those.
const Many, mostPlaces = math.MaxUint32, 8

func compareEntries(a, b Entry) int {
	if a.key != b.key {
		return cmp.Compare(a.key, b.key)
	}
	return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.Page, b.Page), cmp.Compare(a.At, b.At))
}

// appendEntry codes an entry after another, which is nil at the start of a bucket.
func (t table) appendEntry(b []byte, e Entry, previous *Entry) []byte {
	var base Entry
	if previous != nil && previous.key == e.key {
		b, base = binary.AppendUvarint(b, uint64(e.run-previous.run)<<1|1), *previous
	} else {
		b = varint.Append(b, uint64(e.run)<<1, e.key-cmp.Or(previous, &base).key)
	}
	if t == subjects {
		return varint.Append(b, uint64(e.Page+1), e.At)
	}
	b = binary.AppendVarint(binary.AppendVarint(b, int64(int32(e.Page-base.Page))), int64(e.At-base.At-base.Count))
	return binary.AppendUvarint(b, e.Count)
}

// nextEntry undoes appendEntry. At the start of a bucket, the previous entry is zero.
func (t table) nextEntry(r *varint.Reader, e Entry) Entry {
	if step := r.Next(); step&1 == 1 {
		e.run += uint32(step >> 1)
	} else {
		e = Entry{key: e.key + r.Next(), run: uint32(step >> 1)}
	}
	if t == subjects {
		e.Page, e.At = uint32(r.Next())-1, r.Next()
		return e
	}
	e.Page += uint32(r.Signed())
	e.At += e.Count + uint64(r.Signed())
	e.Count = r.Next()
	return e
}

// Run is what a locator knows of one of its runs.
type Run struct {
	run.Info
	run.Outline
	// shards is above the id of each stream that it has.
	shards wire.ShardID
	marks  marks
}

// marks say what a run has that concerns every lookup, whatever its key.
type marks uint8

const (
	hasTrimmed marks = 1 << iota
	hasLost
	hasStandIn
)

// shape describes a table. Each part has as many of its slots.
type shape struct {
	slots, slotBytes uint64
	// bytes is the size of all its buckets.
	bytes uint64
}

// Locator is a head. It never changes.
type Locator struct {
	ID ID
	// generation is above that of every locator that its writer knew of. Of two that have the same run, the later counts.
	generation uint64
	shapes     [tables]shape
	parts      []int64
	// runs are in the order of the log, and do not overlap.
	runs []Run
	size int
}

func (l *Locator) headName() string { return l.ID.headName(l.size) }

// slotOf returns the number of a key's slot, among those of all parts.
func (l *Locator) slotOf(t table, key uint64) uint64 {
	slot, _ := bits.Mul64(key<<(64-keyBits), l.shapes[t].slots*uint64(len(l.parts)))
	return slot
}

// startOf returns where a table's slots begin in each part. For tables, that is where the overflow does.
func (l *Locator) startOf(t table) (offset int64) {
	for _, s := range l.shapes[:t] {
		offset += int64(s.slots * s.slotBytes)
	}
	return offset
}

func (l *Locator) placeOf(t table, slot uint64) (part int, offset int64) {
	s := l.shapes[t]
	return int(slot / s.slots), l.startOf(t) + int64(slot%s.slots*s.slotBytes)
}

func (l *Locator) bucketSum(t table, slot uint64, bucket []byte) uint32 {
	return crc32.Update(uint32(wire.Mix(wire.Mix(1, uint64(l.ID)), slot<<1|uint64(t)))|1, castagnoli, bucket)
}

func (l *Locator) head() []byte {
	b := varint.Append(append([]byte(magic), version), uint64(l.ID), l.generation)
	for _, s := range l.shapes {
		b = varint.Append(b, s.slots, s.slotBytes, s.bytes)
	}
	b = varint.Append(b, uint64(len(l.parts)))
	for _, size := range l.parts {
		b = varint.Append(b, uint64(size))
	}
	var last run.Extent
	for _, r := range l.runs {
		b = varint.Append(b, r.After-last.Through, r.Through-r.After, uint64(r.Level), r.AfterDigest^last.Digest, r.Digest, r.Events, uint64(r.Bytes), uint64(r.Sum),
			uint64(r.IndexOffset), uint64(r.Top), uint64(r.SpanPages), uint64(r.shards), uint64(r.marks))
		last = r.Extent
	}
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func parseHead(id ID, b []byte) (*Locator, error) {
	end := len(b) - 4
	if end <= len(magic) || string(b[:len(magic)]) != magic || le.Uint32(b[end:]) != crc32.Checksum(b[:end], castagnoli) {
		return nil, fmt.Errorf("%w: its head's checksum does not match", ErrDamaged)
	} else if v := b[len(magic)]; v != version {
		return nil, fmt.Errorf("%w %d: this program reads version %d of the locators' format", wire.ErrVersion, v, version)
	}
	r := varint.Reader{Rest: b[len(magic)+1 : end]}
	l := &Locator{ID: ID(r.Next()), generation: r.Next(), size: len(b)}
	sound := l.ID == id
	for t := range l.shapes {
		s := shape{r.Next(), r.Next(), r.Next()}
		l.shapes[t], sound = s, sound && s.slots > 0 && s.slots < 1<<32 && s.slotBytes >= slotHead && s.slotBytes <= maxSlot
	}
	for parts := r.Next(); parts > 0 && sound && !r.Bad; parts-- {
		size := int64(r.Next())
		l.parts, sound = append(l.parts, size), size >= l.startOf(tables)
	}
	for last := (run.Extent{}); len(r.Rest) > 0 && sound && !r.Bad; {
		e := run.Extent{After: last.Through + r.Next()}
		e.Through, e.Level, e.AfterDigest, e.Digest = e.After+r.Next(), uint8(r.Next()), r.Next()^last.Digest, r.Next()
		l.runs = append(l.runs, Run{run.Info{Extent: e, Events: r.Next(), Bytes: int64(r.Next()), Sum: uint32(r.Next())},
			run.Outline{IndexOffset: int64(r.Next()), Top: int64(r.Next()), SpanPages: uint32(r.Next())}, wire.ShardID(r.Next()), marks(r.Next())})
		last, sound = e, last.Through <= e.After && e.After < e.Through
	}
	if !sound || r.Bad || len(l.parts) == 0 || len(l.runs) == 0 {
		return nil, fmt.Errorf("%w: its head is malformed", ErrDamaged)
	}
	l.runs = append(make([]Run, 0, len(l.runs)), l.runs...) // it is kept for long
	return l, nil
}

// RunsIn returns the runs that an object names, if it is a sound head. It is for tests that search an archive.
func RunsIn(name string, object []byte) (runs []run.Info) {
	if id, _, isHead := parseHeadName(name); isHead {
		if l, err := parseHead(id, object); err == nil {
			for _, r := range l.runs {
				runs = append(runs, r.Info)
			}
		}
	}
	return runs
}
