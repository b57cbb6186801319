package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/varint"
)

// A segment is a row of sectors, and a write fills a whole number of them. Integers are little-endian.
//
//	sector:  payload (480 bytes), trailer (32 bytes)
//	trailer: write number u64, segment u32, write's first sector u32, write's sectors u32,
//	         header's bytes u24, version u8, header's CRC-32C u32,
//	         sector's CRC-32C u32, seeded with its position
//
// The payloads of a write's sectors, put together, are:
//
//	header, data of the entries, zeros to the end of the sector, header again
//	header:    summary's bytes u32, summary, directory
//	summary:   uvarints, in the order of summary.append
//	directory: index, term, type and bytes of each entry, as uvarints
const (
	formatVersion = 1
	sectorSize    = disk.SectorSize
	payloadSize   = sectorSize - 32
	maxHeader     = 1<<24 - 1
	// maxSectors bounds a write and a segment, so that an offset in the two together fits 32 bits.
	maxSectors = 1 << 21
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errHeader  = errors.New("wal: a write has good checksums and a malformed header")
)

// trailer says which write a sector belongs to.
type trailer struct {
	number                        uint64
	segment, start, count, header uint32
	version                       uint8
	// digest keeps two writes apart even if a disk that forgot the first let the second take its
	// number and place. Writes with equal headers have equal entries.
	digest uint32
}

func sectorsFor(bytes int) uint32 { return uint32((bytes + payloadSize - 1) / payloadSize) }

func sectorOffset(sector uint32) int64 { return int64(sector) * sectorSize }

func checksum(sector []byte, position uint32) uint32 {
	return crc32.Update(position, castagnoli, sector[:sectorSize-4])
}

func (t trailer) put(sector []byte, position uint32) {
	b := sector[payloadSize:sectorSize]
	le.PutUint64(b, t.number)
	le.PutUint32(b[8:], t.segment)
	le.PutUint32(b[12:], t.start)
	le.PutUint32(b[16:], t.count)
	le.PutUint32(b[20:], t.header|uint32(t.version)<<24)
	le.PutUint32(b[24:], t.digest)
	le.PutUint32(b[28:], checksum(sector, position))
}

func intact(sector []byte, position uint32) bool {
	return le.Uint32(sector[sectorSize-4:]) == checksum(sector, position)
}

func trailerOf(sector []byte) trailer {
	b := sector[payloadSize:sectorSize]
	return trailer{le.Uint64(b), le.Uint32(b[8:]), le.Uint32(b[12:]), le.Uint32(b[16:]), le.Uint32(b[20:]) & maxHeader, b[23], le.Uint32(b[24:])}
}

// scatter copies p to an offset in the payloads of sectors, and returns the offset after it.
func scatter(sectors []byte, offset int, p []byte) int {
	for len(p) > 0 {
		n := copy(payloadFrom(sectors, offset), p)
		p, offset = p[n:], offset+n
	}
	return offset
}

// appendPayload appends the size bytes at an offset in the payloads of sectors.
func appendPayload(dst, sectors []byte, offset, size int) []byte {
	for end := offset + size; offset < end; {
		p := payloadFrom(sectors, offset)
		p = p[:min(len(p), end-offset)]
		dst, offset = append(dst, p...), offset+len(p)
	}
	return dst
}

func payloadFrom(sectors []byte, offset int) []byte {
	return sectors[offset/payloadSize*sectorSize:][offset%payloadSize : payloadSize]
}

// summary is the whole log, but for the entries' data, as one write leaves it.
type summary struct {
	state    State
	terms    terms
	previous uint64 // the last synced write before this one
	sealed   bool   // the log goes on in the next segment, which exists
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func (s summary) append(b []byte) []byte {
	st, t := s.state, s.terms
	b = varint.Append(b, s.previous, bit(s.sealed), bit(st.Lost), st.Term, st.Vote, st.Commit,
		st.TermFloor, st.FloorIndex, st.Founding, st.Run, t.base, t.last, uint64(len(t.runs)))
	var before run
	for _, r := range t.runs {
		b = varint.Append(b, r.index-before.index, r.term-before.term)
		before = r
	}
	return append(b, st.Extra...)
}

func parseSummary(b []byte) (summary, error) {
	u := varint.Reader{Rest: b}
	s := summary{previous: u.Next(), sealed: u.Next() == 1}
	s.state = State{Lost: u.Next() == 1, Term: u.Next(), Vote: u.Next(), Commit: u.Next(),
		TermFloor: u.Next(), FloorIndex: u.Next(), Founding: u.Next(), Run: u.Next()}
	t := terms{base: u.Next(), last: u.Next()}
	var before run
	for n := u.Next(); n > 0 && !u.Bad; n-- {
		r := run{before.index + u.Next(), before.term + u.Next()}
		if len(t.runs) > 0 && r.index <= before.index {
			return s, errHeader
		}
		t.runs, before = append(t.runs, r), r
	}
	if u.Bad || len(t.runs) == 0 || t.runs[0].index > t.base || t.base > t.last || before.index > t.last {
		return s, errHeader
	}
	s.terms, s.state.Extra = t, string(u.Rest)
	return s, nil
}

func appendHeader(b []byte, s summary, entries []Entry) []byte {
	start := len(b)
	b = s.append(append(b, 0, 0, 0, 0))
	le.PutUint32(b[start:], uint32(len(b)-start-4))
	for _, e := range entries {
		b = varint.Append(b, e.Index, e.Term, uint64(e.Type), uint64(len(e.Data)))
	}
	return b
}

func splitHeader(header []byte) (summary, directory []byte, err error) {
	if len(header) < 4 || int64(le.Uint32(header)) > int64(len(header)-4) {
		return nil, nil, errHeader
	}
	end := 4 + le.Uint32(header)
	return header[4:end], header[end:], nil
}

// sectorsOfWrite returns how many sectors a write fills.
func sectorsOfWrite(header []byte, entries []Entry) uint32 {
	bytes := len(header)
	for _, e := range entries {
		bytes += len(e.Data)
	}
	return sectorsFor(bytes) + sectorsFor(len(header))
}

// encodeWrite lays a write out in buffer, which it grows as needed.
func encodeWrite(buffer []byte, t trailer, header []byte, entries []Entry) []byte {
	size := int(t.count) * sectorSize
	buffer = slices.Grow(buffer[:0], size)[:size]
	second := int(t.count-sectorsFor(len(header))) * payloadSize
	clear(payloadFrom(buffer, second-payloadSize))
	clear(buffer[size-sectorSize:])
	offset := scatter(buffer, 0, header)
	for _, e := range entries {
		offset = scatter(buffer, offset, e.Data)
	}
	scatter(buffer, second, header)
	for i := range t.count {
		t.put(buffer[sectorOffset(i):], t.start+i)
	}
	return buffer
}
