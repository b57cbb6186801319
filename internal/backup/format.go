// Package backup writes and reads backups. A backup is the state machine at one log index, where every
// set is cut, and all the runs through that index. It needs nothing else, not even the cluster's archive.
//
// A server sends it as one stream, which is kept as a file, or taken apart into a Repository.
// The stream is the magic, a version u8, and records. A record is its kind u8, its size u64
// (little-endian) and its bytes. They come in the order
//
//	manifest | state... | (piece... | run name)... | end
//
// and the end holds the SHA-256 of every byte before it, its own kind and size included. A run's pieces
// have one size, except that the last may be shorter. Its name comes after them, since a run that is
// written anew, without its trimmed events, has none until then. If its source fails first, a void record
// takes the name's place, and those pieces count for nothing. All sets send at once, each its oldest run first.
// A set record says which set the following records belong to, which at first is set 0.
//
// Each event that the state keeps is in some run, or lies below the end of a trimmed span. A trimmed span may
// overlap its stream's other spans, and reach past the stream's end.
//
// Version 2 has one set after another, with no set records, and could lack the trimmed spans that reach past the end.
// In version 1 each run is one piece, and follows its name.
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
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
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
	kindSet // u8
)

// ErrDamaged is wrapped by every error about a backup's bytes.
var ErrDamaged = errors.New("the backup is damaged")

var errNotABackup = errors.New("this is not a Driftproof backup")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Manifest says what a backup is of.
type Manifest struct {
	Cluster string `json:"cluster"`
	Index   uint64 `json:"index"`
	// Mark names the epoch and the log at that index, from version 5 of the cluster on. See epoch.FormatMark.
	Mark string `json:"mark,omitempty"`
	// Time is the server's wall clock.
	Time   time.Time `json:"time"`
	Shards int       `json:"shards"`
	// Events counts all that the cluster ever stored, trimmed ones too.
	Events uint64 `json:"events"`
	Sets   int    `json:"sets,omitempty"`
	// Erasure is the log index of the latest erasure, if there has been one. In a repository it may also be inheritedErasure.
	Erasure uint64 `json:"erasure,omitempty"`
	// RestoredErasure is the log index of the latest erasure in the cluster that this one was restored from, or in its ancestors.
	RestoredErasure uint64 `json:"restored_erasure,omitempty"`
	// FanIn is how many runs the cluster merges into one.
	FanIn int `json:"fan_in,omitempty"`
	// Servers has the servers' peer addresses, with spaces between, from version 6 of the cluster on.
	Servers string `json:"servers,omitempty"`
}

// Writer writes a backup: first the state, through Write, then each run, and then Finish.
type Writer struct {
	mu     sync.Mutex    // guards the rest while runs are written
	buffer *bufio.Writer // remembers its first error
	sum    hash.Hash
	out    io.Writer // both
	set    wire.SetID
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

// Run adds a set's next run. write writes all of its bytes, and returns what they were. If it fails, the backup
// goes on as if it had not been called. An empty write is a sign of progress, which the backup's reader gets at once.
// Calls for different sets may overlap.
func (w *Writer) Run(set wire.SetID, write func(io.Writer) (run.Info, error)) error {
	pieces := &pieceWriter{to: w, set: set}
	info, err := write(pieces)
	if err != nil {
		return cmp.Or(pieces.record(kindVoid, nil), err)
	}
	return cmp.Or(pieces.record(kindPiece, pieces.piece), pieces.record(kindRunName, []byte(info.Name())))
}

// pieceWriter cuts a run into pieces. It always keeps the last one back.
type pieceWriter struct {
	to    *Writer
	set   wire.SetID
	piece []byte
}

func (w *pieceWriter) record(k kind, body []byte) error {
	w.to.mu.Lock()
	defer w.to.mu.Unlock()
	if w.to.set != w.set {
		w.to.set = w.set
		_ = w.to.record(kindSet, []byte{byte(w.set)})
	}
	return w.to.record(k, body)
}

// showProgress names the present set again, which means nothing to a reader.
func (w *Writer) showProgress() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.record(kindSet, []byte{byte(w.set)})
	return w.buffer.Flush()
}

func (w *pieceWriter) Write(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, w.to.showProgress()
	}
	for rest := b; len(rest) > 0; {
		if len(w.piece) == pieceSize {
			if err := w.record(kindPiece, w.piece); err != nil {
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

// record is a record that a scan has met.
type record struct {
	kind
	set          wire.SetID
	offset, size int64
	// body has the bytes of a state record or a piece, which need not be read.
	body io.Reader
	run  run.Info // that a name names
}

// scanner reads a backup's stream, and sums what it reads.
type scanner struct {
	Manifest
	version byte

	src    *bufio.Reader
	sum    hash.Hash
	offset int64
}

// Check reads a backup to its end and checks its checksum.
func Check(src io.Reader) (Manifest, error) {
	s, err := newScanner(src)
	if err != nil {
		return Manifest{}, err
	}
	return s.Manifest, s.scan(func(record) error { return nil })
}

// newScanner reads as far as the manifest's end.
func newScanner(src io.Reader) (*scanner, error) {
	s := &scanner{src: bufio.NewReaderSize(src, bufferSize), sum: sha256.New()}
	start, err := s.read(int64(len(magic) + 1))
	if err != nil {
		return nil, err
	}
	if s.version = start[len(magic)]; string(start[:len(magic)]) != magic {
		return nil, errNotABackup
	} else if s.version < 1 || s.version > version {
		return nil, fmt.Errorf("%w %d: this program reads versions 1 to %d of the backup format", wire.ErrVersion, s.version, version)
	}
	r, text, err := s.next()
	if err == nil && (r.kind != kindManifest || json.Unmarshal(text, &s.Manifest) != nil) {
		err = damaged("its manifest cannot be read")
	}
	return s, err
}

// Read is for bytes that must be there.
func (s *scanner) Read(b []byte) (int, error) {
	n, err := s.src.Read(b)
	s.sum.Write(b[:n])
	if s.offset += int64(n); errors.Is(err, io.EOF) {
		err = damaged("it is cut short, after %d bytes", s.offset)
	}
	return n, err
}

func (s *scanner) read(size int64) ([]byte, error) {
	b := make([]byte, size)
	_, err := io.ReadFull(s, b)
	return b, err
}

// next reads a record's header, and its bytes too unless they may be many. It checks an end record's sum.
func (s *scanner) next() (r record, small []byte, _ error) {
	head, err := s.read(recordHeader)
	if err != nil {
		return r, nil, err
	}
	r = record{kind: kind(head[0]), offset: s.offset, size: int64(binary.LittleEndian.Uint64(head[1:]))}
	switch {
	case r.size >= 0 && (r.kind == kindState || r.kind == kindPiece):
		r.body = io.LimitReader(s, r.size)
		return r, nil, nil
	case r.kind < kindManifest || r.kind > kindSet || r.size < 0 || r.size > maxSmall:
		return r, nil, damaged("the record at offset %d makes no sense", r.offset-recordHeader)
	}
	sum := s.sum.Sum(nil)
	if small, err = s.read(r.size); err == nil && r.kind == kindEnd && !bytes.Equal(small, sum) {
		err = damaged("its checksum does not match")
	}
	return r, small, err
}

// scan visits each state record, piece, name and void record, and succeeds only if the stream is whole.
func (s *scanner) scan(visit func(record) error) error {
	for set := wire.SetID(0); ; {
		r, small, err := s.next()
		ok := true
		switch r.set = set; {
		case err != nil:
			return err
		case r.kind == kindEnd:
			return s.end()
		case r.kind == kindSet && len(small) == 1 && small[0] < sets.Max:
			set = wire.SetID(small[0])
			continue
		case r.kind == kindRunName:
			r.run, ok = run.ParseName(string(small))
		}
		if !ok || r.kind == kindSet || r.kind == kindManifest {
			return damaged("the record at offset %d makes no sense", r.offset-recordHeader)
		}
		if err = visit(r); err == nil && r.body != nil {
			_, err = io.Copy(io.Discard, r.body)
		}
		if err != nil {
			return err
		}
	}
}

func (s *scanner) end() error {
	switch _, err := s.src.ReadByte(); {
	case err == nil:
		return damaged("more bytes follow its end")
	case !errors.Is(err, io.EOF):
		return err
	}
	return nil
}
