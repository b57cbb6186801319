package disk

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"
)

// ReadAround is ReadAt, except that it goes on past the sectors that the disk fails to read. It clears the
// buffer's part of each, and passes that to unread. The disk may still hold those bytes.
func ReadAround(file io.ReaderAt, buffer []byte, offset int64, unread func(part []byte, offset int64)) (int, error) {
	n, err := file.ReadAt(buffer, offset)
	if !errors.Is(err, syscall.EIO) || len(buffer) == 0 {
		return n, err
	}
	first, last := offset/SectorSize, (offset+int64(len(buffer))-1)/SectorSize
	if first == last {
		clear(buffer)
		unread(buffer, offset)
		return len(buffer), nil
	}
	half := (first+last+1)/2*SectorSize - offset
	if n, err := ReadAround(file, buffer[:half], offset, unread); err != nil {
		return n, err
	}
	n, err = ReadAround(file, buffer[half:], offset+half, unread)
	return int(half) + n, err
}

// ZerosForUnread gives zeros for the sectors that the disk fails to read. It suits only a reader that checks every byte.
func ZerosForUnread(file *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(zeroing{file}, 0, file.Size())
}

type zeroing struct{ file io.ReaderAt }

func (z zeroing) ReadAt(b []byte, offset int64) (int, error) {
	return ReadAround(z.file, b, offset, func([]byte, int64) {})
}

// The page cache reads a file in folios of up to some MiB. One bad sector fails its whole folio, and each later try of any part of that
// has the disk fail again, which may take seconds. So a read that fails is repeated past the cache, and so are the reads of its parts.

// cacheBypass remembers the latest read of a file that failed through the cache.
type cacheBypass struct{ failed atomic.Pointer[[2]int64] }

// readFunc is an io.ReaderAt's method.
type readFunc func(b []byte, offset int64) (int, error)

// read needs direct to give errors.ErrUnsupported where it cannot be used.
func (c *cacheBypass) read(cached, direct readFunc, b []byte, offset int64) (int, error) {
	end := offset + int64(len(b))
	if failed := c.failed.Load(); failed != nil && failed[0] <= offset && end <= failed[1] {
		if n, err := direct(b, offset); !errors.Is(err, errors.ErrUnsupported) {
			return n, err
		}
		return cached(b, offset)
	}
	n, err := cached(b, offset)
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	c.failed.Store(&[2]int64{offset, end})
	if n, err := direct(b, offset); !errors.Is(err, errors.ErrUnsupported) {
		return n, err
	}
	return n, err
}
