package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"path"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// PunchFrom is where the hole in a punched run begins. The page before it has punchNote.
const PunchFrom = 4 << 10

// punchNote tells a punched run from a damaged one. It takes the place of the first block, so it needs no space.
func punchNote(r Run) []byte { return fmt.Appendf(nil, "all events of %s are trimmed\n", r.Name()) }

// Punch frees the bytes of a wholly trimmed run up to an offset, which then read as zeros. It needs no free space.
func (c *Catalog) Punch(r Run, end int64) error {
	f, err := c.fs.Open(path.Join(Dir, r.File()))
	if err != nil {
		return err
	}
	return errors.Join(punch(f, r, end), f.Close())
}

func punch(f disk.File, r Run, end int64) error {
	if err := f.Punch(r.Bytes, 1); err != nil { // past the end, so that a file which cannot be punched stays sound
		return err
	} else if _, err := f.WriteAt(punchNote(r), 0); err != nil {
		return err
	} else if err := f.Sync(); err != nil {
		return err
	}
	return errors.Join(f.Punch(PunchFrom, end-PunchFrom), f.Sync())
}

// IsPunched reports whether Punch has begun on a run. One that cannot be read is only damaged.
func (h *Handle) IsPunched(r Run) bool {
	note := punchNote(r)
	if r.Archived || h.IndexOffset() <= PunchFrom {
		return false
	}
	first := make([]byte, len(note))
	_, err := h.File.ReadAt(first, 0)
	return err == nil && bytes.Equal(first, note)
}
