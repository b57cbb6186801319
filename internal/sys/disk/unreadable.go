package disk

import (
	"errors"
	"io"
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
