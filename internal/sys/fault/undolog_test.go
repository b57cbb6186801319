package fault

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"
)

// The steps are only read. Undoing them would act on whatever paths the input names.
func FuzzUndoLog(f *testing.F) {
	var seed []byte
	for _, k := range []kind{created, wrote, synced, renamed, syncedDir} {
		seed = append(must(binary.Append(seed, binary.LittleEndian, step{Kind: k, At: 2, Inode: 3, PathSize: 3, DataSize: 4})), "a/bdata"...)
	}
	f.Add(seed)
	undo := f.TempDir()
	folder := filepath.Join(undo, folderName(1))
	if err := os.Mkdir(folder, 0o700); err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, log []byte) {
		if err := os.WriteFile(filepath.Join(folder, stepsFile), log, 0o600); err != nil {
			t.Fatal(err)
		}
		steps, err := readSteps(undo)
		if err != nil {
			return
		}
		size := 0
		for _, s := range steps {
			size += binary.Size(s.step) + len(s.path) + len(must(s.data()))
		}
		if size > len(log) || len(unsynced(steps)) > len(steps) {
			t.Fatalf("%d bytes were read as %d steps of %d bytes", len(log), len(steps), size)
		}
	})
}

// cutShort gives less data than it has announced, which leaves what a full disk leaves.
type cutShort struct{ io.Reader }

func (cutShort) Size() int64 { return 1000 }

func TestAStepThatFailsHalfwayHidesNoLaterOne(t *testing.T) {
	l := &undoLog{dir: t.TempDir(), keep: time.Hour}
	err := l.add(step{Kind: wrote, Inode: 1}, "", cutShort{io.MultiReader(strings.NewReader("half"), iotest.ErrReader(syscall.ENOSPC))})
	if !errors.Is(err, ErrUndoLog) || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the step failed with %v", err)
	}
	if err := l.add(step{Kind: synced, Inode: 2}, "", nil); err != nil {
		t.Fatal(err)
	}
	if steps, err := readSteps(l.dir); err != nil || len(steps) != 1 || steps[0].Kind != synced {
		t.Errorf("the log has %+v (%v)", steps, err)
	}
}
