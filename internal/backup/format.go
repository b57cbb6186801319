// Package backup writes and reads backups. A backup is the state machine at one log index, where every
// set is cut, and all the runs through that index, set after set. It needs nothing else, not even object storage.
//
// It is one stream: the magic, a version u8, and records. A record is its kind u8, its size u64
// (little-endian) and its bytes. They come in the order
//
//	manifest | state... | (piece... | run name)... | end
//
// and the end holds the SHA-256 of every byte before it, its own kind and size included. A run's pieces
// have one size, except that the last may be shorter. Its name comes after them, since a run that is
// written anew, without its trimmed events, has none until then. If its source fails first, a void record
// takes the name's place, and those pieces count for nothing.
//
// Each event that the state keeps is in some run, or lies below the end of a trimmed span. A trimmed span may
// overlap its stream's other spans, and reach past the stream's end.
//
// Version 2 could lack the trimmed spans that reach past the end. In version 1 each run is one piece, and follows its name.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

const (
	magic   = "DPBACKUP"
	version = 3

	recordHeader = 9
	// maxSmall bounds the records that are read into memory.
	maxSmall   = 64 << 10
	bufferSize = 256 << 10
	pieceSize  = 256 << 10
)

type kind uint8

const (
	kindManifest kind = 1 + iota // JSON
	kindState                    // the next bytes of the state machine's snapshot
	kindRunName
	kindPiece
	kindEnd
	kindVoid
)

// A server's door gives out a backup in answer to a POST to Path. If it fails after the first
// byte, the stream has no end record, and the trailer ErrorTrailer says why.
const (
	Path         = "/backup"
	ErrorTrailer = "Driftproof-Error"
)

// ErrDamaged is wrapped by every error about a backup's bytes.
var ErrDamaged = errors.New("the backup is damaged")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Manifest says what a backup is of.
type Manifest struct {
	Cluster string `json:"cluster"`
	Index   uint64 `json:"index"`
	// Time is the server's wall clock.
	Time   time.Time `json:"time"`
	Shards int       `json:"shards"`
	// Events counts all that the cluster ever stored, trimmed ones too.
	Events uint64 `json:"events"`
}

// Writer writes a backup: first the state, through Write, then each run, and then Finish.
type Writer struct {
	buffer *bufio.Writer // remembers its first error
	sum    hash.Hash
	out    io.Writer // both
	piece  []byte    // the bytes of a run that have yet to go out
}

// NewWriter begins a backup.
func NewWriter(dst io.Writer, m Manifest) (*Writer, error) {
	text, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	w := &Writer{buffer: bufio.NewWriterSize(dst, bufferSize), sum: sha256.New()}
	w.out = io.MultiWriter(w.buffer, w.sum)
	_, _ = w.out.Write(append([]byte(magic), version))
	return w, w.record(kindManifest, text)
}

func (w *Writer) begin(k kind, size int64) error {
	_, err := w.out.Write(binary.LittleEndian.AppendUint64([]byte{byte(k)}, uint64(size)))
	return err
}

func (w *Writer) record(k kind, body []byte) error {
	_ = w.begin(k, int64(len(body)))
	_, err := w.out.Write(body)
	return err
}

// Write adds the next bytes of the state.
func (w *Writer) Write(state []byte) (int, error) { return len(state), w.record(kindState, state) }

// Run adds a run. write writes all of its bytes, and returns what they were. If it fails, the backup
// goes on as if it had not been called.
func (w *Writer) Run(write func(io.Writer) (run.Info, error)) error {
	info, err := write((*pieceWriter)(w))
	if len(w.piece) > 0 {
		_ = w.record(kindPiece, w.piece)
	}
	if w.piece = w.piece[:0]; err != nil {
		return cmp.Or(w.record(kindVoid, nil), err)
	}
	return w.record(kindRunName, []byte(info.Name()))
}

// pieceWriter cuts a run into pieces. It always keeps the last one back.
type pieceWriter Writer

func (w *pieceWriter) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		if len(w.piece) == pieceSize {
			if err := (*Writer)(w).record(kindPiece, w.piece); err != nil {
				return 0, err
			}
			w.piece = w.piece[:0]
		}
		n := min(len(rest), pieceSize-len(w.piece))
		w.piece, rest = append(w.piece, rest[:n]...), rest[n:]
	}
	return len(b), nil
}

// Finish ends the backup. Without it, the bytes are refused as cut short.
func (w *Writer) Finish() error {
	_ = w.begin(kindEnd, sha256.Size)
	_, _ = w.buffer.Write(w.sum.Sum(nil))
	return w.buffer.Flush()
}

// place is where a record's bytes are.
type place struct{ offset, size int64 }

// pieces is where a run's bytes are: size of them, in consecutive records of step bytes each, from offset on.
type pieces struct{ offset, size, step int64 }

// add takes in the next piece, and reports whether it is where it should be.
func (p *pieces) add(at place) bool {
	if p.size == 0 {
		*p = pieces{at.offset, at.size, at.size}
		return at.size > 0
	}
	fits := p.size%p.step == 0 && at.offset == p.locate(p.size) && at.size <= p.step
	p.size += at.size
	return fits
}

// locate turns an offset in the run into one in the backup.
func (p pieces) locate(offset int64) int64 { return p.offset + offset + offset/p.step*recordHeader }

// runFile reads a run from its pieces.
type runFile struct {
	src io.ReaderAt
	pieces
}

func (f runFile) ReadAt(b []byte, offset int64) (n int, err error) {
	for n < len(b) && err == nil {
		at := offset + int64(n)
		if at < 0 || at >= f.size {
			return n, io.EOF
		}
		var read int
		read, err = f.src.ReadAt(b[n:][:min(int64(len(b)-n), f.step-at%f.step, f.size-at)], f.locate(at))
		n += read
	}
	return n, err
}

// contents is what a scan found.
type contents struct {
	Manifest
	version   byte
	state     []place
	runs      []run.Info
	runPlaces []pieces
}

// Check reads a backup to its end and checks its checksum.
func Check(src io.Reader) (Manifest, error) {
	c, err := scan(src)
	return c.Manifest, err
}

func scan(src io.Reader) (c contents, err error) {
	s := scanner{src: bufio.NewReaderSize(src, bufferSize), sum: sha256.New()}
	start := s.read(int64(len(magic) + 1))
	switch {
	case s.err != nil:
		return c, s.err
	case string(start[:len(magic)]) != magic:
		return c, errors.New("this is not a Driftproof backup")
	case start[len(magic)] < 1 || start[len(magic)] > version:
		return c, fmt.Errorf("%w %d: this program reads versions 1 to %d of the backup format", wire.ErrVersion, start[len(magic)], version)
	}
	c.version = start[len(magic)]
	for previous := kind(0); ; {
		head := s.read(recordHeader)
		if s.err != nil {
			return c, s.err
		}
		k, at := kind(head[0]), place{s.offset, int64(binary.LittleEndian.Uint64(head[1:]))}
		if k < kindManifest || k > kindVoid || at.size < 0 || at.size > maxSmall && k != kindState && k != kindPiece {
			return c, damaged("the record at offset %d makes no sense", at.offset-recordHeader)
		}
		switch k {
		case kindManifest:
			if text := s.read(at.size); s.err == nil && json.Unmarshal(text, &c.Manifest) != nil {
				return c, damaged("its manifest cannot be read")
			}
		case kindState:
			s.pass(io.Discard, at.size)
			c.state = append(c.state, at)
		case kindRunName:
			info, ok := run.ParseName(string(s.read(at.size)))
			if s.err == nil && !ok {
				return c, damaged("there is no run's name at offset %d", at.offset)
			}
			c.runs = append(c.runs, info)
		case kindPiece:
			if previous != kindPiece {
				c.runPlaces = append(c.runPlaces, pieces{})
			}
			if s.pass(io.Discard, at.size); s.err == nil && !c.runPlaces[len(c.runPlaces)-1].add(at) {
				return c, damaged("the piece of a run at offset %d has the wrong size", at.offset)
			}
		case kindVoid:
			if s.pass(io.Discard, at.size); previous == kindPiece {
				c.runPlaces = c.runPlaces[:len(c.runPlaces)-1]
			}
		case kindEnd:
			return c, s.end(at.size)
		}
		previous = k
	}
}

// scanner sums what it reads, and does nothing after its first error.
type scanner struct {
	src    *bufio.Reader
	sum    hash.Hash
	offset int64
	err    error
}

func (s *scanner) pass(dst io.Writer, size int64) {
	if s.err != nil {
		return
	}
	n, err := io.CopyN(io.MultiWriter(s.sum, dst), s.src, size)
	if s.offset, s.err = s.offset+n, err; errors.Is(err, io.EOF) {
		s.err = damaged("it is cut short, after %d bytes", s.offset)
	}
}

func (s *scanner) read(size int64) []byte {
	var b bytes.Buffer
	s.pass(&b, size)
	return b.Bytes()
}

func (s *scanner) end(size int64) error {
	want := s.sum.Sum(nil)
	if got := s.read(size); s.err != nil {
		return s.err
	} else if !bytes.Equal(got, want) {
		return damaged("its checksum does not match")
	}
	switch _, err := s.src.ReadByte(); {
	case err == nil:
		return damaged("more bytes follow its end")
	case !errors.Is(err, io.EOF):
		return err
	}
	return nil
}
