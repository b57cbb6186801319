package fault

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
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
