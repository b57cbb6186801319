package wal

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// place is where an entry lies: 16 bytes of memory for each entry, without pointers.
type place struct {
	segment uint32
	offset  uint32 // in the segment's payloads
	size    uint32
	write   uint16 // the low bits of the write's digest, to tell it from a failed attempt at the same spot
	kind    uint8  // Entry.Type
	missing bool   // the entry is damaged, and segment and offset say where
}

func (t trailer) beforeEntries() place {
	return place{segment: t.segment, offset: t.start*payloadSize + t.header, write: uint16(t.digest)}
}

// next returns the place of an entry that follows directly.
func (p place) next(kind uint8, size int) place {
	p.offset, p.size, p.kind = p.offset+p.size, uint32(size), kind
	return p
}

// sectors returns the range of sectors that the entry touches.
func (p place) sectors() (from, to uint32) {
	return p.offset / payloadSize, sectorsFor(int(p.offset + p.size))
}

// failedAt returns the place as missing, blamed on one sector.
func (p place) failedAt(sector uint32) place {
	p.offset, p.missing = sector*payloadSize, true
	return p
}

// at returns a missing place about which no more is known.
func at(segment, sector uint32) place { return place{segment: segment}.failedAt(sector) }

func (p place) damage(index uint64) Damage {
	return Damage{File: segmentName(p.segment), Offset: sectorOffset(p.offset / payloadSize), First: index, Last: index}
}

func (l *Log) placeOf(index uint64) *place { return &l.places[index-l.terms.base-1] }

// First returns the index of the first entry kept. An empty log's is one more than its last.
func (l *Log) First() uint64 { return l.summary().terms.base + 1 }

// Last returns the index and term of the last entry, which may be compacted or damaged.
func (l *Log) Last() (index, term uint64) {
	t := l.summary().terms
	return t.last, t.of(t.last)
}

// Term returns the term of an entry from First()-1 to Last(), damaged or not.
func (l *Log) Term(index uint64) (uint64, error) {
	switch t := l.summary().terms; {
	case index < t.base:
		return 0, ErrCompacted
	case index > t.last:
		return 0, ErrUnavailable
	default:
		return t.of(index), nil
	}
}

// Size returns the size of an entry's data, without I/O. It is zero for an entry that is not in the
// log, or whose write was lost together with both copies of its header.
func (l *Log) Size(index uint64) int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if index <= l.terms.base || index > l.terms.last {
		return 0
	}
	return int(l.placeOf(index).size)
}

// Damage lists what was found damaged, by Open or by a read since, and is neither repaired nor dropped.
func (l *Log) Damage() []Damage {
	l.mu.Lock()
	defer l.mu.Unlock()
	var list []Damage
	if l.damaged {
		for i, p := range l.places {
			switch index := l.terms.base + 1 + uint64(i); {
			case !p.missing:
			case i > 0 && l.places[i-1].missing:
				list[len(list)-1].Last = index
			default:
				list = append(list, p.damage(index))
			}
		}
		l.damaged = len(list) > 0
	}
	if l.snapshotDamage != nil {
		list = slices.Insert(list, 0, *l.snapshotDamage)
	}
	return list
}

// readBuffers halve the garbage of a server that sends its log to another.
var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Entries returns the entries in [lo, hi): as many as have maxBytes of data, but at least one. It
// stops short of a damaged entry; if that is the first, the error is a *Damage. The caller owns the result.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]Entry, error) {
	return l.entries(lo, hi, maxBytes, nil)
}

// Read returns one entry's data, in buf if it fits.
func (l *Log) Read(index uint64, buf []byte) ([]byte, error) {
	entries, err := l.entries(index, index+1, 0, buf[:0])
	if err != nil {
		return buf, err
	}
	return entries[0].Data, nil
}

// Has reports, without I/O, whether an entry is in the log and is not known to be damaged.
func (l *Log) Has(index uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return index > l.terms.base && index <= l.terms.last && !l.placeOf(index).missing
}

// entries puts the first entry's data in buf.
func (l *Log) entries(lo, hi, maxBytes uint64, buf []byte) ([]Entry, error) {
	pooled := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(pooled)
	for {
		t, places, err := l.locate(lo, hi, maxBytes)
		if err != nil || len(places) == 0 {
			return nil, err
		}
		entries := make([]Entry, 0, len(places))
		for len(entries) < len(places) {
			span := nearby(places[len(entries):])
			first, _ := span[0].sectors()
			buffer, unread, err := l.readSpan(*pooled, span)
			if *pooled = buffer; err != nil {
				return nil, err
			}
			for _, p := range span {
				index := lo + uint64(len(entries))
				if sector, ok := p.verify(buffer, first); !ok {
					l.suspect(index, p, sector, unread > 0)
					places = places[:len(entries)]
					break
				}
				data := appendPayload(slices.Grow(buf, int(p.size)), buffer, int(p.offset-first*payloadSize), int(p.size))
				entries, buf = append(entries, Entry{index, t.of(index), p.kind, data}), nil
			}
		}
		if len(entries) > 0 {
			return entries, nil
		}
		// The first entry is now marked damaged, or it was moved or dropped during the read.
	}
}

func (l *Log) locate(lo, hi, maxBytes uint64) (terms, []place, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	t := l.terms
	switch {
	case l.segments == nil:
		return t, nil, ErrClosed
	case lo <= t.base:
		return t, nil, ErrCompacted
	case hi > t.last+1:
		return t, nil, ErrUnavailable
	case lo >= hi:
		return t, nil, nil
	case l.placeOf(lo).missing:
		d := l.placeOf(lo).damage(lo)
		return t, nil, &d
	}
	places := l.places[lo-t.base-1 : hi-t.base-1]
	var bytes uint64
	for i, p := range places {
		if bytes += uint64(p.size); i > 0 && (p.missing || bytes > maxBytes) {
			places = places[:i]
			break
		}
	}
	return t, slices.Clone(places), nil
}

// nearby returns the leading places that are worth fetching with one read.
func nearby(places []place) []place {
	const maxSpan = 1 << 20
	for i := 1; i < len(places); i++ {
		if p := places[i]; p.segment != places[0].segment || p.offset < places[i-1].offset || p.offset-places[0].offset > maxSpan {
			return places[:i]
		}
	}
	return places
}

// readSpan reads the sectors under the places, as readSectors does. If their segment has been dropped meanwhile, it
// returns sectors that do not verify.
func (l *Log) readSpan(buffer []byte, span []place) (_ []byte, unread int, _ error) {
	from, _ := span[0].sectors()
	_, to := span[len(span)-1].sectors()
	size := int(sectorOffset(to - from))
	buffer = slices.Grow(buffer[:0], size)[:size]
	if s := l.segment(span[0].segment); s != nil {
		if unread, err := readSectors(s.file, buffer, from); err == nil || l.segment(s.id) != nil {
			return buffer, unread, err
		}
	}
	clear(buffer)
	return buffer, 0, nil
}

// readSectors fills buffer. What lies past the end of the file reads as zeros. A sector that the disk cannot
// read looks like one with a bad checksum, and is counted, since the disk may still hold its bytes.
func readSectors(file io.ReaderAt, buffer []byte, from uint32) (unread int, _ error) {
	n, err := disk.ReadAround(file, buffer, sectorOffset(from), func(sector []byte, _ int64) { sector[0], unread = 1, unread+1 })
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	clear(buffer[n:])
	return unread, nil
}

// verify checks the entry's sectors in a buffer that starts at sector first, and names the first bad one.
func (p place) verify(buffer []byte, first uint32) (bad uint32, ok bool) {
	for i, to := p.sectors(); i < to; i++ {
		sector := buffer[sectorOffset(i-first):]
		if t := trailerOf(sector); !intact(sector, i) || t.segment != p.segment || uint16(t.digest) != p.write {
			return i, false
		}
	}
	return 0, true
}

// suspect marks an entry as damaged, if it still lies where it failed to verify.
func (l *Log) suspect(index uint64, p place, sector uint32, unread bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index <= l.terms.base || index > l.terms.last || *l.placeOf(index) != p {
		return
	}
	*l.placeOf(index), l.damaged = p.failedAt(sector), true
	if unread {
		l.unread[index] = unreadEntry{p, p.failedAt(sector)}
	}
	if s := l.segments[p.segment]; s != nil {
		s.tainted = true
	}
}
