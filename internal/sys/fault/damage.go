package fault

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The functions in this file change the data folder of a process that has ended.

const sector = 512

// LosePower takes back every change that was not synced, and tears the last such write to each
// file: a random part of its sectors stays. It returns how many changes it took back, and empties
// the undo folder.
func LosePower(data, undo string, random *rand.Rand) (int, error) {
	steps, err := readSteps(undo)
	if err != nil {
		return 0, err
	}
	steps = unsynced(steps)
	return len(steps), takeBack(data, undo, steps, random)
}

// RollBack takes back every change made after the machine's boot clock read t, which leaves what a
// kill at that moment would have left. It returns how many there were, and empties the undo folder,
// so a later call cannot go back past this one.
func RollBack(data, undo string, t clock.Instant) (int, error) {
	steps, err := readSteps(undo)
	if err != nil {
		return 0, err
	}
	steps = slices.DeleteFunc(steps, func(s record) bool { return s.At <= t || s.Kind == synced || s.Kind == syncedDir })
	return len(steps), takeBack(data, undo, steps, nil)
}

// takeBack undoes steps, which have the newest first. It tears writes if it is given a source of randomness.
func takeBack(data, undo string, steps []record, random *rand.Rand) error {
	byInode := map[uint64][]record{}
	for _, s := range steps {
		if s.changesData() {
			byInode[s.Inode] = append(byInode[s.Inode], s)
		} else if err := s.undoName(); err != nil {
			return err
		}
	}
	err := filepath.WalkDir(data, func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() {
			return err
		}
		inode, err := inodeOf(path)
		if err != nil || byInode[inode] == nil {
			return err
		}
		return undoFile(path, byInode[inode], random)
	})
	return errors.Join(err, os.RemoveAll(undo))
}

// undoName looks before it acts, since the logged change may have failed, or been overtaken by a synced one.
func (r *record) undoName() error {
	if now, _ := inodeOf(r.path); now == r.Inode {
		var err error
		switch r.Kind {
		case created:
			err = os.Remove(r.path)
		case renamed:
			var from []byte
			if from, err = r.data(); err == nil {
				err = os.Rename(r.path, string(from))
			}
		}
		if err != nil {
			return err
		}
	}
	if kept := r.unlinks(); kept != 0 {
		err := os.Link(keptPath(r.folder, kept), r.path)
		if !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (r *record) undoData(f interface {
	io.WriterAt
	Truncate(int64) error
}) error {
	old, err := r.data()
	if err != nil {
		return err
	}
	_, err = f.WriteAt(old, r.Offset)
	return errors.Join(err, f.Truncate(r.OldSize))
}

func undoFile(path string, steps []record, random *rand.Rand) (err error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	last := steps[0]
	var torn []byte
	if random != nil && last.Kind == wrote {
		if torn, err = io.ReadAll(io.NewSectionReader(f, last.Offset, last.Length)); err != nil {
			return err
		}
	}
	for _, s := range steps {
		if err := s.undoData(f); err != nil {
			return err
		}
	}
	for offset := last.Offset; len(torn) > 0; {
		n := min(int64(len(torn)), sector-offset%sector)
		if random.IntN(2) == 0 {
			if _, err := f.WriteAt(torn[:n], offset); err != nil {
				return err
			}
		}
		offset, torn = offset+n, torn[n:]
	}
	return nil
}

// ErrBlank says that a file holds nothing to corrupt.
var ErrBlank = errors.New("the file holds no data")

// Corrupt flips eight bytes in a row within a file's first limit bytes, and returns their offset.
// It stays clear of the zeros that fill the unused end of a file.
func Corrupt(path string, limit int64, random *rand.Rand) (offset int64, err error) {
	const flips = 8
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	data, err := io.ReadAll(io.LimitReader(f, limit))
	if err != nil {
		return 0, err
	}
	used := int64(len(bytes.TrimRight(data, "\x00")))
	if used <= flips {
		return 0, ErrBlank
	}
	offset = random.Int64N(used - flips)
	flipped := data[offset:][:flips]
	for i := range flipped {
		flipped[i] ^= byte(1 + random.IntN(255))
	}
	_, err = f.WriteAt(flipped, offset)
	return offset, err
}
