package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"syscall"
)

// A snapshot file is a row of chunks. Each checksum continues the one before, so a chunk cannot be
// left out or moved, and the empty chunk tells a whole file from a part of one.
//
//	file:  head chunk, chunks of the state, empty chunk
//	chunk: bytes u32, CRC-32C u32 of those four bytes and the data, data
//	head:  magic, version u8, index u64, term u64, metadata
const (
	snapshotMagic = "driftsnp"
	snapshotHead  = len(snapshotMagic) + 1 + 16
	chunkPrefix   = 8
	maxChunk      = 1 << 20
)

var errChunk = errors.New("a chunk is cut short or has a bad checksum")

func chunkSum(before uint32, chunk []byte) uint32 {
	return crc32.Update(crc32.Update(before, castagnoli, chunk[:4]), castagnoli, chunk[chunkPrefix:])
}

type chunkWriter struct {
	to    io.Writer
	chunk []byte // starts with room for the prefix
	sum   uint32
}

func (w *chunkWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), chunkPrefix+maxChunk-len(w.chunk))
		w.chunk, rest = append(w.chunk, rest[:n]...), rest[n:]
		if len(rest) > 0 {
			if err := w.flush(); err != nil {
				return len(p) - len(rest), err
			}
		}
	}
	return len(p), nil
}

func (w *chunkWriter) flush() error {
	le.PutUint32(w.chunk, uint32(len(w.chunk)-chunkPrefix))
	w.sum = chunkSum(w.sum, w.chunk)
	le.PutUint32(w.chunk[4:], w.sum)
	_, err := w.to.Write(w.chunk)
	w.chunk = w.chunk[:chunkPrefix]
	return err
}

func writeSnapshot(to io.Writer, s Snapshot, state func(io.Writer) error) error {
	if len(s.Meta) > maxChunk-snapshotHead {
		return fmt.Errorf("wal: %d bytes of snapshot metadata are too many", len(s.Meta))
	}
	head := append(append(make([]byte, chunkPrefix), snapshotMagic...), formatVersion)
	w := &chunkWriter{to: to, chunk: append(le.AppendUint64(le.AppendUint64(head, s.Index), s.Term), s.Meta...)}
	if err := w.flush(); err != nil {
		return err
	}
	if err := state(w); err != nil {
		return err
	}
	if len(w.chunk) > chunkPrefix {
		if err := w.flush(); err != nil {
			return err
		}
	}
	return w.flush()
}

// chunkReader hands out only verified bytes, and reads nothing past the end of the snapshot.
type chunkReader struct {
	from   io.Reader
	copyTo io.Writer // gets each chunk, prefix included, once it is verified
	bad    func(offset int64) error

	chunk, unread []byte
	sum           uint32
	offset        int64
	err           error
}

func (r *chunkReader) next() error {
	r.chunk = append(r.chunk[:0], make([]byte, chunkPrefix)...)
	_, err := io.ReadFull(r.from, r.chunk)
	size := int(le.Uint32(r.chunk))
	if err == nil && size <= maxChunk {
		r.chunk = slices.Grow(r.chunk, size)[:chunkPrefix+size]
		_, err = io.ReadFull(r.from, r.chunk[chunkPrefix:])
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.EIO) {
		return err
	}
	if r.sum = chunkSum(r.sum, r.chunk); err != nil || size > maxChunk || r.sum != le.Uint32(r.chunk[4:]) {
		return r.bad(r.offset)
	}
	if _, err := r.copyTo.Write(r.chunk); err != nil {
		return err
	}
	r.offset += int64(len(r.chunk))
	if r.unread = r.chunk[chunkPrefix:]; size == 0 {
		return io.EOF
	}
	return nil
}

// head reads the first chunk.
func (r *chunkReader) head() (Snapshot, error) {
	if err := r.next(); err != nil && !errors.Is(err, io.EOF) {
		return Snapshot{}, err
	}
	b := r.unread
	r.unread = nil
	if len(b) < snapshotHead || string(b[:len(snapshotMagic)]) != snapshotMagic {
		return Snapshot{}, r.bad(0)
	}
	if b = b[len(snapshotMagic):]; b[0] != formatVersion {
		return Snapshot{}, fmt.Errorf("wal: the snapshot has format version %d, and this program reads %d: run the release that wrote it", b[0], formatVersion)
	}
	return Snapshot{Index: le.Uint64(b[1:]), Term: le.Uint64(b[9:]), Meta: append([]byte(nil), b[17:]...)}, nil
}

func (r *chunkReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.err = r.next()
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// all verifies the whole snapshot. It returns the head, if that is good, even with an error.
func (r *chunkReader) all() (Snapshot, error) {
	s, err := r.head()
	if err == nil {
		err = r.rest()
	}
	return s, err
}

// rest reads all that follows the head.
func (r *chunkReader) rest() (err error) {
	for err == nil {
		if err = r.next(); err == io.EOF { //nolint:errorlint // next's own EOF; a wrapped one is copyTo's failure
			return nil
		}
	}
	return err
}
