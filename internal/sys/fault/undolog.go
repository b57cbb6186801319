package fault

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// undoLog records how to take back each recent change to a data folder. Changes go to the real disk
// at once, so a process that is merely killed keeps them all, as it would in production. Once the
// process is dead, the log can take back those that were never synced, or all since some moment.
// The second gives a crash-consistent old disk without ever copying or pausing the live one.
//
// The log is a series of folders, each named for the time it was begun. Each has a file of steps, and a
// hard link, named for its inode, to every file that those steps removed. Old folders are deleted
// whole, oldest first, so what is left is always the end of the history.
type undoLog struct {
	dir  string
	keep time.Duration

	// A change is logged and made under one of these locks. A sync notes its start under the same lock,
	// so it covers exactly the changes that were logged before then.
	names sync.Mutex
	files [61]sync.Mutex // by inode

	mu      sync.Mutex
	steps   *os.File
	begun   clock.Instant
	piece   [256 << 10]byte
	pruning sync.Mutex
}

const (
	// writeBackAfter is the age at which an unsynced change is taken to have reached the disk anyway.
	writeBackAfter = 10 * time.Second
	folderSpan     = 2 * time.Second
	stepsFile      = "steps"
)

type kind uint8

const (
	wrote     kind = iota // data: the bytes overwritten
	truncated             // data: the bytes cut off
	synced
	created   // path
	removed   // path
	renamed   // path: the new name; data: the old one
	syncedDir // path
)

// step is the fixed part of a record. A path and some data follow it.
type step struct {
	Kind                    kind
	At                      clock.Instant
	Inode                   uint64
	Replaced                uint64        // renamed: the file that had the new name, or 0
	Began                   clock.Instant // synced, syncedDir
	Offset, Length, OldSize int64         // wrote, truncated
	PathSize, DataSize      int64
}

func (l *undoLog) lock(inode uint64) *sync.Mutex {
	mu := &l.files[inode%uint64(len(l.files))]
	mu.Lock()
	return mu
}

// sizedReader is the data of a step. It is copied in pieces, since a truncation can cut off more than
// the process has in memory, whose growth the lab measures.
type sizedReader interface {
	io.Reader
	Size() int64
}

// ErrUndoLog marks a failure of the injector itself, which the process cannot tell from one of its disk.
var ErrUndoLog = errors.New("the fault injector cannot write its undo log")

// add takes nil for a step without data.
func (l *undoLog) add(s step, path string, data sizedReader) error {
	if err := l.write(s, path, data); err != nil {
		return fmt.Errorf("%w: %w", ErrUndoLog, err)
	}
	return nil
}

func (l *undoLog) write(s step, path string, data sizedReader) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.At, s.PathSize = trueClock.Boot(), int64(len(path)); data != nil {
		s.DataSize = data.Size()
	}
	if l.steps == nil || s.At.Sub(l.begun) > folderSpan {
		if err := l.begin(s.At); err != nil {
			return err
		}
	}
	if doomed := s.unlinks(); doomed != 0 {
		if err := os.Link(path, keptPath(filepath.Dir(l.steps.Name()), doomed)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	head, err := binary.Append(nil, binary.LittleEndian, s)
	if err != nil {
		return err
	}
	if _, err = l.steps.Write(append(head, path...)); err == nil && s.DataSize > 0 {
		_, err = io.CopyBuffer(struct{ io.Writer }{l.steps}, data, l.piece[:]) // the file's ReadFrom would allocate
	}
	if err != nil { // a later step behind this half of one would be read as its rest, so the file ends here
		err, l.steps = errors.Join(err, l.steps.Close()), nil
	}
	return err
}

// unlinks returns the file that loses its name by this step, or 0.
func (s *step) unlinks() uint64 {
	if s.Kind == removed {
		return s.Inode
	}
	return s.Replaced
}

func (s *step) changesData() bool { return s.Kind == wrote || s.Kind == truncated }

func keptPath(folder string, inode uint64) string {
	return filepath.Join(folder, strconv.FormatUint(inode, 10))
}

func folderName(t clock.Instant) string { return fmt.Sprintf("%020d", max(t, 0)) }

func (l *undoLog) begin(now clock.Instant) error {
	go l.prune(folderName(now.Add(-l.keep - 2*folderSpan))) // even if the rest fails, as it does until this frees space
	folder := filepath.Join(l.dir, folderName(now))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(folder, stepsFile))
	if err != nil {
		return err
	}
	if l.steps != nil {
		err = l.steps.Close()
	}
	l.steps, l.begun = f, now
	return err
}

// prune gives up at the first error: that costs space, and the next call tries again.
func (l *undoLog) prune(before string) {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	folders, _ := os.ReadDir(l.dir)
	for _, f := range folders {
		if f.Name() >= before || os.RemoveAll(filepath.Join(l.dir, f.Name())) != nil {
			return
		}
	}
}

// record is a step as it was read back. Its data stays in the log, since few steps are ever undone.
type record struct {
	step
	folder, path string
	dataAt       int64
}

func (r *record) data() ([]byte, error) {
	f, err := os.Open(filepath.Join(r.folder, stepsFile))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, r.DataSize)
	_, err = f.ReadAt(data, r.dataAt)
	return data, err
}

// readSteps returns the log, newest step first.
func readSteps(dir string) (records []record, err error) {
	folders, err := os.ReadDir(dir)
	for i := 0; err == nil && i < len(folders); i++ {
		records, err = appendSteps(records, filepath.Join(dir, folders[i].Name()))
	}
	if errors.Is(err, fs.ErrNotExist) { // nothing has been logged
		err = nil
	}
	slices.Reverse(records)
	return records, err
}

// appendSteps leaves out a step that its writer did not live to finish: that change was never made.
func appendSteps(records []record, folder string) ([]record, error) {
	f, err := os.Open(filepath.Join(folder, stepsFile))
	if errors.Is(err, fs.ErrNotExist) { // it is only half made, or half pruned
		return records, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	for at, headSize := int64(0), int64(binary.Size(step{})); err == nil && at+headSize <= size; {
		r, rest := record{folder: folder}, io.NewSectionReader(f, at, size-at)
		err = binary.Read(rest, binary.LittleEndian, &r.step)
		if min(r.PathSize, r.DataSize) < 0 {
			return nil, fmt.Errorf("%s is damaged at offset %d", f.Name(), at)
		} else if max(r.PathSize, r.DataSize) > size { // unfinished, and the sum could overflow
			break
		}
		r.dataAt = at + headSize + r.PathSize
		if at = r.dataAt + r.DataSize; err == nil && at <= size {
			path := make([]byte, r.PathSize)
			_, err = io.ReadFull(rest, path)
			r.path = string(path)
			records = append(records, r)
		}
	}
	return records, err
}

// unsynced picks the changes that no finished sync covers. Both lists have the newest first.
func unsynced(steps []record) []record {
	var picked []record
	files, dirs := map[uint64]clock.Instant{}, map[string]clock.Instant{} // when the latest sync began
	for _, s := range steps {
		switch {
		case s.Kind == synced:
			files[s.Inode] = max(files[s.Inode], s.Began)
		case s.Kind == syncedDir:
			dirs[s.path] = max(dirs[s.path], s.Began)
		case s.changesData() && s.At > files[s.Inode], !s.changesData() && s.At > dirs[filepath.Dir(s.path)]:
			picked = append(picked, s)
		}
		if s.Kind == created { // any older step is about an earlier file with this inode
			files[s.Inode] = s.At
		}
	}
	return picked
}
