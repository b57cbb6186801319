package locator

import (
	"errors"
	"fmt"
	"io"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/varint"
)

// fetch returns so many bytes of a part. They are valid until its next call.
type fetch func(part int, offset int64, size int) ([]byte, error)

func readFull(src io.ReaderAt, b []byte, offset int64) error {
	n, err := src.ReadAt(b, offset)
	if n == len(b) {
		return nil
	} else if errors.Is(err, io.EOF) || errors.Is(err, archive.ErrShort) {
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	}
	return err
}

// bucket returns the checked entries of a slot, and whether they lay in the overflow.
func (l *Locator) bucket(t table, slot uint64, slots, overflow fetch) (bucket []byte, overflowed bool, _ error) {
	part, at := l.placeOf(t, slot)
	b, err := slots(part, at, int(l.shapes[t].slotBytes))
	if err != nil {
		return nil, false, err
	}
	size, offset, sum := int64(le.Uint32(b)), int64(le.Uint64(b[4:])), le.Uint32(b[12:])
	switch {
	case offset == 0 && size <= int64(len(b)-slotHead):
		bucket = b[slotHead:][:size]
	case offset < l.startOf(tables) || size > maxBucket || offset > l.parts[part]-size:
		return nil, false, fmt.Errorf("%w: slot %d is malformed", ErrDamaged, slot)
	default:
		if bucket, err = overflow(part, offset, int(size)); err != nil {
			return nil, false, err
		}
	}
	if l.bucketSum(t, slot, bucket) != sum {
		return nil, false, fmt.Errorf("%w: the checksum of slot %d does not match", ErrDamaged, slot)
	}
	return bucket, offset != 0, nil
}

// decode returns the entry after another.
func (l *Locator) decode(t table, r *varint.Reader, previous Entry) (Entry, error) {
	e := t.nextEntry(r, previous)
	if r.Bad || int(e.run) >= len(l.runs) || e.key >= 1<<keyBits || e.key < previous.key || e.key == previous.key && e.run < previous.run {
		return e, fmt.Errorf("%w: a bucket is malformed", ErrDamaged)
	}
	return e, nil
}

// find returns a key's entries in the order of their runs. It makes one request, and a second if the bucket has overflowed.
func (l *Locator) find(t table, key uint64, open func(name string) io.ReaderAt) (found []Entry, overflowed bool, _ error) {
	get := func(part int, offset int64, size int) ([]byte, error) {
		b := make([]byte, size)
		return b, readFull(open(l.ID.partName(part)), b, offset)
	}
	bucket, overflowed, err := l.bucket(t, l.slotOf(t, key), get, get)
	for r, e := (varint.Reader{Rest: bucket}), (Entry{}); len(r.Rest) > 0 && e.key <= key && err == nil; {
		if e, err = l.decode(t, &r, e); e.key == key {
			found = append(found, e)
		}
	}
	if err != nil {
		return nil, false, err
	}
	return found, overflowed, nil
}

// source is a locator that is being merged.
type source struct {
	*Locator
	part func(int) io.ReaderAt
	// becomes has the number of each of its runs in the new locator, or -1 for one that is left out.
	becomes []int32
}

// window reads on and on in pieces of some size.
type window struct {
	*source
	piece  int
	number int // of the part
	offset int64
	bytes  []byte
}

func (w *window) fetch(part int, offset int64, size int) ([]byte, error) {
	if part != w.number || offset < w.offset || offset+int64(size) > w.offset+int64(len(w.bytes)) {
		n := max(int(min(int64(w.piece), w.parts[part]-offset)), size)
		if cap(w.bytes) < n {
			w.bytes = make([]byte, n)
		}
		w.number, w.offset, w.bytes = part, offset, w.bytes[:n]
		if err := readFull(w.part(part), w.bytes, offset); err != nil {
			return nil, err
		}
	}
	return w.bytes[offset-w.offset:][:size], nil
}

// scanner passes over the entries that one table of a source keeps, in order.
type scanner struct {
	*source
	table           table
	slots, overflow window
	next            uint64 // slot
	rest            varint.Reader
	last            Entry
	// entry is the current one, with its run's new number.
	entry Entry
}

// sourceError is a failure to read one of the locators that are being merged.
type sourceError struct {
	*Locator
	error
}

func (e sourceError) Unwrap() error { return e.error }

func (s *scanner) advance() (more bool, err error) {
	for err == nil {
		if len(s.rest.Rest) > 0 {
			if s.last, err = s.decode(s.table, &s.rest, s.last); err == nil && s.becomes[s.last.run] >= 0 {
				s.entry = s.last
				s.entry.run = uint32(s.becomes[s.last.run])
				return true, nil
			}
		} else if s.next == s.shapes[s.table].slots*uint64(len(s.parts)) {
			return false, nil
		} else {
			s.rest.Rest, _, err = s.bucket(s.table, s.next, s.slots.fetch, s.overflow.fetch)
			s.next, s.last = s.next+1, Entry{}
		}
	}
	return false, sourceError{s.Locator, err}
}

// merged is a heap of scanners, and gives their entries in order.
type merged []*scanner

// mergeMemory is about what the windows of one table's scanners take together.
const mergeMemory, leastPiece = 32 << 20, 16 << 10

func mergeOf(t table, sources []*source) (m merged, _ error) {
	piece := max(mergeMemory/(2*max(len(sources), 4)), leastPiece)
	for _, src := range sources {
		s := &scanner{source: src, table: t, slots: window{source: src, piece: piece}, overflow: window{source: src, piece: piece}}
		if more, err := s.advance(); err != nil {
			return nil, err
		} else if more {
			m = append(m, s)
		}
	}
	for i := len(m) / 2; i >= 0; i-- {
		m.sink(i)
	}
	return m, nil
}

func (m merged) sink(i int) {
	for least := i; ; i = least {
		for child := 2*i + 1; child <= 2*i+2 && child < len(m); child++ {
			if compareEntries(m[child].entry, m[least].entry) < 0 {
				least = child
			}
		}
		if least == i {
			return
		}
		m[i], m[least] = m[least], m[i]
	}
}

func (m *merged) peek() (Entry, bool) {
	if len(*m) == 0 {
		return Entry{}, false
	}
	return (*m)[0].entry, true
}

func (m *merged) pop() error {
	all := *m
	more, err := all[0].advance()
	if !more {
		all[0], *m = all[len(all)-1], all[:len(all)-1]
	}
	m.sink(0)
	return err
}
