package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Reassembling a run needs a sound index. Copies of one name have the same bytes, so a node whose index is damaged takes each part
// that fails its checksum from a peer's copy. See journal/bugs/accept-loss-gives-up-a-run-whose-indexes-are-damaged.md.

// maxSplices bounds the checks of one index.
const maxSplices = 256

// spliceIndex replaces a run's file by one with a sound index, and with the blocks as they are.
func (rp *Repairer) spliceIndex(ctx context.Context, r catalog.Run) error {
	peers, _ := rp.Set.Peers()
	own, release, err := rp.Catalog.OpenUnchecked(r)
	if err != nil {
		return err
	}
	defer release()
	if !rp.Set.HasRoom(own.Size()*int64(1+len(peers)) + margin) {
		return errors.New("the disk has no room to piece its index together")
	}
	file := &spliced{copies: []io.ReaderAt{own}, from: map[filePart]int{}}
	for _, peer := range peers {
		theirs, err := rp.Catalog.Scratch()
		if err != nil {
			return err
		}
		defer theirs.Close()
		if rp.Set.Fetch(ctx, peer, r, io.NewOffsetWriter(theirs, 0)) == nil {
			file.copies = append(file.copies, theirs)
		}
	}
	size := r.Bytes
	if r.Archived {
		size = own.Size()
	}
	for try := 0; ; try++ {
		index, err := run.Open(r.Info, io.NewSectionReader(file, size-r.Bytes, r.Bytes))
		if err == nil && index.VerifyContents(ctx, nil) == nil {
			break
		} else if file.from[file.last]++; file.from[file.last] == len(file.copies) || try == maxSplices || ctx.Err() != nil {
			return fmt.Errorf("no node has a sound copy of its index at offset %d", file.last.offset)
		}
	}
	draft, err := rp.Catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		file.unread = false
		_, err := io.CopyN(dst, io.NewSectionReader(file, 0, size), size)
		if file.unread {
			return r, errors.New("its file is kept, since the disk fails to read a part of it that no other node has")
		}
		return r, err
	})
	if err != nil {
		return err
	}
	return rp.Set.Install(draft)
}

type filePart struct{ offset, end int64 }

// spliced reads the first of some copies of a file, apart from the parts that are to come from another.
type spliced struct {
	copies []io.ReaderAt
	from   map[filePart]int
	// last is what was read last. A run's reader checks each part before it reads the next.
	last filePart
	// unread says that the disk has failed to read bytes which no other copy has.
	unread bool
}

// standIn takes a sector that the disk fails to read from another copy. That has zeros if its own disk failed there too.
func (s *spliced) standIn(b []byte, offset int64) {
	for _, other := range s.copies[1:] {
		if n, _ := other.ReadAt(b, offset); n == len(b) && slices.Max(b) != 0 {
			return
		}
	}
	s.unread = true
}

func (s *spliced) ReadAt(b []byte, offset int64) (int, error) {
	s.last = filePart{offset, offset + int64(len(b))}
	if n, err := disk.ReadAround(s.copies[0], b, offset, s.standIn); n < len(b) {
		s.unread = s.unread || !errors.Is(err, io.EOF)
		clear(b[n:]) // which fails a checksum, like any other damage
	}
	for part, copy := range s.from {
		if start, end := max(part.offset, offset), min(part.end, s.last.end); start < end {
			if n, _ := s.copies[copy].ReadAt(b[start-offset:end-offset], start); int64(n) < end-start {
				clear(b[start-offset+int64(n) : end-offset])
			}
		}
	}
	return len(b), nil
}
