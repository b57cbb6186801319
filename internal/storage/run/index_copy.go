package run

import "io"

// A copy of a run's index is
//
//	IndexOffset u64 | the index
//
// The run's name has the checksum that covers the index, and the index says where it begins, so the copy needs none of its own.

const copyHeadSize = 8

// CopyOfIndex returns such a copy. It reads the index as it goes.
func (r *Reader) CopyOfIndex() *io.SectionReader {
	offset := r.IndexOffset()
	return io.NewSectionReader(copyBytes{le.AppendUint64(nil, uint64(offset)), io.NewSectionReader(r.index, offset, r.info.Bytes-offset)}, 0, copyHeadSize+r.info.Bytes-offset)
}

type copyBytes struct {
	head  []byte
	index io.ReaderAt
}

func (c copyBytes) ReadAt(b []byte, offset int64) (int, error) {
	n := copy(b, c.head[min(offset, copyHeadSize):])
	if n == len(b) {
		return n, nil
	}
	more, err := c.index.ReadAt(b[n:], offset+int64(n)-copyHeadSize)
	return n + more, err
}

// OpenCopy opens a run by a copy of its index. It reads the start through head, and the rest through what open returns for the copy's size.
func OpenCopy(info Info, head io.ReaderAt, open func(size int64) io.ReaderAt) (*Reader, error) {
	b := make([]byte, copyHeadSize)
	if err := readFull(head, b, 0); err != nil {
		return nil, err
	}
	offset := int64(le.Uint64(b))
	if offset < 0 || offset >= info.Bytes {
		return nil, damaged("the copy of its index begins at %d", offset)
	}
	size := info.Bytes - offset
	r, err := Open(info, joined{nil, io.NewSectionReader(open(copyHeadSize+size), copyHeadSize, size), offset})
	if err == nil && r.IndexOffset() != offset {
		return nil, damaged("the copy of its index begins at %d", offset)
	}
	return r, err
}

// IndexBytes returns the index.
func (r *Reader) IndexBytes() *io.SectionReader {
	return io.NewSectionReader(r.index, r.IndexOffset(), r.info.Bytes-r.IndexOffset())
}

// After returns all the bytes of the run, given its blocks.
func (r *Reader) After(blocks io.ReaderAt) io.ReaderAt {
	return joined{blocks, r.IndexBytes(), r.IndexOffset()}
}

// joined is a run whose index, which begins at split, lies apart. Its blocks may be nil.
type joined struct {
	blocks, index io.ReaderAt
	split         int64
}

func (j joined) ReadAt(b []byte, offset int64) (n int, err error) {
	if offset < j.split {
		if j.blocks == nil {
			return 0, io.EOF
		}
		first := b[:min(int64(len(b)), j.split-offset)]
		if n, err = j.blocks.ReadAt(first, offset); n < len(first) || n == len(b) {
			return n, err
		}
	}
	more, err := j.index.ReadAt(b[n:], offset+int64(n)-j.split)
	return n + more, err
}
