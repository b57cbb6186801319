package wal

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/varint"
)

// content says what a sector holds.
type content uint8

const (
	blank    content = iota // zeros, or a sector from the file's life as another segment
	broken                  // a bad checksum
	written                 // a part of a write to this segment
	examined                // the same, once that write has been looked at
)

// foundWrite is a write of which at least one sector is there.
type foundWrite struct {
	trailer
	summary []byte // nil if neither copy of the header can be read
	// holes is set if a sector holds what was there before, or a later write: the sign of tearing.
	holes, whole bool
}

type foundEntry struct {
	index, term uint64
	place       place // may be missing
}

// scanner collects what the segments hold, and draws no conclusions.
type scanner struct {
	entries []foundEntry
	newest  foundWrite   // the whole write with the highest number
	partial []foundWrite // the writes that are not whole
	// gaps are the spots, in order, where a write may have been without leaving a readable sector.
	gaps []place
	// ends has, for each segment, the sector after its last write and any broken ones that follow.
	ends map[uint32]uint32
	// garbled has the broken sectors that start a segment or directly follow a write.
	garbled map[place]bool
	// unread counts the broken sectors that the disk failed to read.
	unread int

	data, header []byte
	contents     []content // for each sector of data
}

var zeroSector [sectorSize]byte

func (sc *scanner) scan(s *segment) error {
	count := uint32(min(s.size/sectorSize, 2*maxSectors))
	if err := sc.classify(s, count); err != nil {
		return err
	}
	var end uint32
	sc.garbled[at(s.id, 0)] = sc.broken(0)
	for i := range count {
		if sc.contents[i] != written {
			continue
		}
		t := trailerOf(sc.data[sectorOffset(i):])
		if t.start > i || t.count > maxSectors || i-t.start >= t.count || 2*sectorsFor(int(t.header)) > t.count {
			return fmt.Errorf("%s at offset %d: %w", segmentName(s.id), sectorOffset(i), errHeader)
		}
		if t.start > end {
			sc.gaps = append(sc.gaps, at(s.id, end))
		}
		if err := sc.examine(t); err != nil {
			return fmt.Errorf("%s at offset %d: %w", segmentName(s.id), sectorOffset(t.start), err)
		}
		end = max(end, t.start+t.count)
		if sc.broken(t.start + t.count) {
			sc.garbled[at(s.id, t.start+t.count)] = true
		}
	}
	if sc.broken(end) {
		sc.gaps = append(sc.gaps, at(s.id, end))
	}
	for sc.broken(end) {
		end++
	}
	sc.ends[s.id] = end
	return nil
}

// classify reads a segment, a piece at a time so that the checksums run from the processor's cache.
func (sc *scanner) classify(s *segment, count uint32) error {
	const piece = 512
	sc.data = slices.Grow(sc.data[:0], int(sectorOffset(count)))[:sectorOffset(count)]
	sc.contents = sc.contents[:0]
	for i := range count {
		if i%piece == 0 {
			unread, err := readSectors(s.file, sc.data[sectorOffset(i):sectorOffset(min(i+piece, count))], i)
			if sc.unread += unread; err != nil {
				return err
			}
		}
		sector := sc.data[sectorOffset(i):][:sectorSize]
		c := blank
		switch t := trailerOf(sector); {
		case bytes.Equal(sector, zeroSector[:]):
		case !intact(sector, i):
			c, s.tainted = broken, true
		case t.version != formatVersion:
			return fmt.Errorf("wal: %s has format version %d, and this program reads %d: run the release that wrote it",
				segmentName(s.id), t.version, formatVersion)
		case t.segment == s.id:
			c = written
		}
		sc.contents = append(sc.contents, c)
	}
	return nil
}

func (sc *scanner) broken(sector uint32) bool {
	return int(sector) < len(sc.contents) && sc.contents[sector] == broken
}

func (sc *scanner) partOf(t trailer, sector uint32) bool {
	return int(sector) < len(sc.contents) && sc.contents[sector] >= written && trailerOf(sc.data[sectorOffset(sector):]) == t
}

// firstOther returns the first sector in [from, to) that is not of the write, or to.
func (sc *scanner) firstOther(t trailer, from, to uint32) uint32 {
	for from < to && sc.partOf(t, from) {
		from++
	}
	return from
}

func (sc *scanner) examine(t trailer) error {
	w, end := foundWrite{trailer: t, whole: true}, t.start+t.count
	for i := t.start; i < end; i++ {
		if sc.partOf(t, i) {
			sc.contents[i] = examined
		} else {
			w.whole, w.holes = false, w.holes || !sc.broken(i)
		}
	}
	sectors := sectorsFor(int(t.header))
	for _, from := range []uint32{t.start, end - sectors} {
		if sc.firstOther(t, from, from+sectors) < from+sectors {
			continue
		}
		sc.header = appendPayload(sc.header[:0], sc.data, int(from)*payloadSize, int(t.header))
		summary, directory, err := splitHeader(sc.header)
		if err != nil {
			return err
		}
		if err := sc.list(w, directory); err != nil {
			return err
		}
		w.summary = summary
		break
	}
	switch {
	case !w.whole:
		if w.summary = bytes.Clone(w.summary); w.summary == nil {
			sc.gaps = append(sc.gaps, at(t.segment, t.start))
		}
		sc.partial = append(sc.partial, w)
	case t.number > sc.newest.number:
		w.summary = append(sc.newest.summary[:0], w.summary...)
		sc.newest = w
	}
	return nil
}

// list notes the entries of a write.
func (sc *scanner) list(w foundWrite, directory []byte) error {
	p, limit := w.beforeEntries(), (w.start+w.count)*payloadSize
	for u := (varint.Reader{Rest: directory}); len(u.Rest) > 0; {
		index, term, kind, size := u.Next(), u.Next(), u.Next(), u.Next()
		if u.Bad || size > uint64(limit-p.offset-p.size) {
			return errHeader
		}
		p = p.next(uint8(kind), int(size))
		e := foundEntry{index, term, p}
		if from, to := p.sectors(); !w.whole {
			if bad := sc.firstOther(w.trailer, from, to); bad < to {
				e.place = p.failedAt(bad)
			}
		}
		sc.entries = append(sc.entries, e)
	}
	return nil
}
