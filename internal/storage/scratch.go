package storage

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// scratchLeaves is how much a backup's temporary file leaves free, so that it never stops appends.
const scratchLeaves = 2 * Reserve

// scratchBytes returns the most that the scratch files take while runs are written anew. A run that cannot be opened counts for nothing.
func (s *set) scratchBytes(runs catalog.Runs) (bytes int64) {
	for _, r := range runs {
		if h, err := s.catalog.Hold(r); err == nil {
			bytes += h.ScratchBytes()
			h.Release()
		}
	}
	return bytes
}

// scratchLeaving makes temporary files for work that has claimed no room. They fail rather than leave less than so much free.
func (s *set) scratchLeaving(free uint64) func() (run.Scratch, error) {
	return func() (run.Scratch, error) {
		f, err := s.catalog.Scratch()
		if err != nil {
			return nil, err
		}
		return sparingScratch{f, s.fs, free}, nil
	}
}

type sparingScratch struct {
	run.Scratch
	fs     disk.FS
	leaves uint64
}

func (s sparingScratch) WriteAt(b []byte, offset int64) (int, error) {
	if free, err := s.fs.Free(); err != nil {
		return 0, err
	} else if free < s.leaves+uint64(len(b)) {
		return 0, fmt.Errorf("the node's disk has only %d MiB free, which is too little for a temporary file", free>>20)
	}
	return s.Scratch.WriteAt(b, offset)
}
