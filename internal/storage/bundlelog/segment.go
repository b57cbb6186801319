package bundlelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"path"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A segment's name has its format version and a random salt. The file is a row of records:
//
//	salt u64, the bundle's name, its checksum u64, the body's size u32, CRC-32C of these u32, body
//
// The salt tells a record from those of the file's earlier use, and finds the next one after damage.
// A record means the same wherever it lies, so neither segments nor records have an order.
const (
	// Dir is the folder of segments.
	Dir = "bundles"

	version    = 1
	nameFormat = "%016x.v%d"
	headerSize = 8 + wire.BundleNameSize + 8 + 4 + 4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type segment struct {
	salt uint64
	file disk.File
	// size is that of the file, which may be more than has been written since its reuse.
	size, written, synced int64
	// syncFailed says that synced can never grow again.
	syncFailed bool
	// unread says that a read failed at the start, so that it may have bundles besides those in names.
	unread bool
	// These are the lowest and the highest in the names of its bundles.
	firstWindow, lastWindow uint64
	names                   []wire.BundleName
}

func segmentName(salt uint64) string { return path.Join(Dir, fmt.Sprintf(nameFormat, salt, version)) }

// header precedes a bundle's body.
type header struct {
	name wire.BundleName
	sum  uint64
	size uint32
}

func (h header) put(b []byte, salt uint64) {
	b = le.AppendUint32(le.AppendUint64(h.name.AppendTo(le.AppendUint64(b[:0], salt)), h.sum), h.size)
	le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func parseHeader(b *[headerSize]byte, salt uint64) (h header, ok bool) {
	name, rest, _ := wire.ParseBundleName(b[8:]) // the size is fixed
	return header{name, le.Uint64(rest), le.Uint32(rest[8:])},
		le.Uint64(b[:]) == salt && le.Uint32(rest[12:]) == crc32.Checksum(b[:headerSize-4], castagnoli)
}

// openSegment gives found each record, and makes them all durable. It checks no bodies: each is checked whenever it is used.
//
// A sync is not enough. If an earlier process's sync failed, Linux has marked the pages clean, so they can be read until
// the next reboot and never reach the disk. So the records are written again. If that fails, as it may on a full disk,
// they can be read but do not count as synced.
func openSegment(fsys disk.FS, salt uint64, found func(*segment, header, int64)) (_ *segment, err error) {
	s := &segment{salt: salt}
	if s.file, err = fsys.Open(segmentName(salt)); err != nil {
		return nil, err
	}
	if s.size, err = s.file.Size(); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	// The bundles that a failed read hides come from a peer. A later read may show them, and their windows are unknown, so Drop leaves the segment.
	if s.unread = !s.scan(func(h header, offset int64) {
		found(s, h, offset)
		s.written = offset + int64(h.size)
	}); s.unread {
		s.lastWindow = math.MaxUint64
	}
	if s.writeAgain() == nil && s.file.Sync() == nil {
		s.synced = s.written
	}
	return s, nil
}

// writeAgain writes the same bytes in the same places, so a crash in the middle of it harms nothing.
func (s *segment) writeAgain() error {
	buf := make([]byte, min(s.written, 1<<20))
	for at := int64(0); at < s.written; at += int64(len(buf)) {
		buf = buf[:min(int64(len(buf)), s.written-at)]
		if err := s.read(buf, at); err != nil {
			return err
		}
		if _, err := s.file.WriteAt(buf, at); err != nil {
			return err
		}
	}
	return nil
}

// scan gives found each record that it can read, with the offset of its body. It reports whether every read succeeded.
func (s *segment) scan(found func(header, int64)) (whole bool) {
	whole = true
	read := func(b []byte, at int64) int {
		n, err := s.file.ReadAt(b, at)
		whole = whole && (err == nil || errors.Is(err, io.EOF))
		return n
	}
	var b [headerSize]byte
	for at := int64(0); at+headerSize <= s.size; {
		n := read(b[:], at)
		if h, ok := parseHeader(&b, s.salt); ok && n == headerSize && at+headerSize+int64(h.size) <= s.size {
			found(h, at+headerSize)
			at += headerSize + int64(h.size)
		} else {
			at = s.findSalt(at+1, read)
		}
	}
	return whole
}

// findSalt returns the next offset at which a record may start.
func (s *segment) findSalt(at int64, read func([]byte, int64) int) int64 {
	salt := le.AppendUint64(nil, s.salt)
	for buf := make([]byte, min(s.size-at, 1<<20)); at+headerSize <= s.size; at += int64(len(buf) - len(salt)) {
		n := read(buf, at)
		if i := bytes.Index(buf[:n], salt); i >= 0 {
			return at + int64(i)
		}
	}
	return s.size
}

// newSegment makes an empty segment with a durable name. It reuses spare, unless that is nil: writing over
// blocks that the file has already spares each sync the file system's journal.
func newSegment(fsys disk.FS, spare *segment) (_ *segment, err error) {
	s := &segment{salt: rand.Uint64()} //nolint:gosec // no client ever sees it
	if spare != nil && !disk.Shared(spare.file) && fsys.Rename(segmentName(spare.salt), segmentName(s.salt)) == nil {
		s.file, s.size = spare.file, spare.size
	} else {
		if spare != nil {
			_ = spare.remove(fsys) // or else the next start finds it
		}
		if s.file, err = fsys.Create(segmentName(s.salt)); err != nil {
			return nil, err
		}
	}
	if err := fsys.SyncDir(Dir); err != nil {
		return nil, errors.Join(err, s.remove(fsys))
	}
	return s, nil
}

func (s *segment) remove(fsys disk.FS) error {
	disk.Discard(s.file)
	if err := fsys.Remove(segmentName(s.salt)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *segment) read(body []byte, offset int64) error {
	if n, err := s.file.ReadAt(body, offset); n < len(body) {
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
	return nil
}
