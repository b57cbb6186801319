package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestABackupDoesNotReplaceOneThatEndedMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	late := writeWhole(path, func(*os.File) error {
		return writeWhole(path, func(f *os.File) error { _, err := f.WriteString("first"); return err })
	})
	text, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(filepath.Dir(path)); !errors.Is(late, fs.ErrExist) || string(text) != "first" || len(files) != 1 {
		t.Errorf("the later backup gave %v, the file holds %q, and the folder %v", late, text, files)
	}
}
