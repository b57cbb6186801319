package record

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
)

// Visitor gets a record's entries: the grants in order, and each lease's other entries in order
// after its grant. Any of its functions may be nil.
type Visitor struct {
	Grant  func(Time, Grant) // the cursor is valid during the call
	Answer func(Time, Answer)
	Held   func(at Time, l Lease, since Time)
	End    func(Time, Lease, End)
	Note   func(Time, Note)
}

// ErrDamaged means that Scan has visited only the first part of a record.
var ErrDamaged = errors.New("the record is damaged or cut short")

// Scan reads a record, in constant memory unless it is packed.
func Scan(path string, v Visitor) error {
	f, header, err := open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if header[wordMagic] == packedMagic {
		if err := scanPacked(f, v); err != nil {
			return fmt.Errorf("%s: %w: %w", path, ErrDamaged, err)
		}
		return nil
	}
	rest := &io.LimitedReader{R: f, N: header[wordLength] - headerBytes}
	s := scanner{in: bufio.NewReaderSize(rest, 64<<10), at: Time(header[wordStarted])}
	for s.err == nil {
		kind, err := s.in.ReadByte()
		if errors.Is(err, io.EOF) && rest.N == 0 {
			return nil
		}
		if s.err = err; err == nil {
			s.entry(kind, &v)
		}
	}
	return fmt.Errorf("%s: %w: %w", path, ErrDamaged, s.err)
}

type scanner struct {
	in     *bufio.Reader
	at     Time
	leases uint64
	buf    []byte
	err    error // the first
}

const maxTail = 1 << 20

func (s *scanner) number() (n uint64) {
	if s.err == nil {
		n, s.err = binary.ReadUvarint(s.in)
	}
	return n
}

// numberBelow reads a number that must be below a limit.
func (s *scanner) numberBelow(limit uint64) uint64 {
	n := s.number()
	if s.err == nil && n >= limit {
		s.err = fmt.Errorf("%d is not below %d", n, limit)
	}
	return n
}

func (s *scanner) lease() Lease { return Lease(s.numberBelow(s.leases)) }

func (s *scanner) tail() []byte {
	if n := s.numberBelow(maxTail); s.err == nil {
		s.buf = append(s.buf[:0], make([]byte, n)...)
		_, s.err = io.ReadFull(s.in, s.buf)
	}
	return s.buf
}

func (s *scanner) entry(kind byte, v *Visitor) {
	s.at = s.at.Add(time.Duration(s.number()) * time.Microsecond)
	switch {
	case kind >= kindAnswer && kind < kindAnswer+byte(outcomes):
		a := Answer{Lease: s.lease(), Outcome: Outcome(kind - kindAnswer), First: s.number(), Events: s.number()}
		if s.err == nil && v.Answer != nil {
			v.Answer(s.at, a)
		}
	case kind == kindGrant:
		s.leases++
		g := Grant{Shard: uint32(s.number()), Token: s.number(), Next: s.number()}
		flags := s.number()
		g.Worker, g.Held, g.Cursor = uint32(flags>>1), flags&1 != 0, s.tail()
		if s.err == nil && v.Grant != nil {
			v.Grant(s.at, g)
		}
	case kind == kindHeld:
		if l, ago := s.lease(), s.number(); s.err == nil && v.Held != nil {
			v.Held(s.at, l, s.at-Time(ago))
		}
	case kind == kindEnd:
		if l, how := s.lease(), s.number(); s.err == nil && v.End != nil {
			v.End(s.at, l, End(how))
		}
	case kind == kindNote:
		if text := s.tail(); s.err == nil && v.Note != nil {
			var n Note
			if n, s.err = parseNote(text); s.err == nil {
				v.Note(s.at, n)
			}
		}
	default:
		s.err = fmt.Errorf("unknown kind of entry %d", kind)
	}
}
