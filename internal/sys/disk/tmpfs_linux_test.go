package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// The calls are the same on any file system.
func TestAFileInMemoryIsWrittenAndCountedLikeAnother(t *testing.T) {
	dir := t.TempDir()
	f, err := tmpfs{Dir(dir)}.Create("a")
	if err != nil {
		t.Fatal(err)
	}
	if n, err := f.WriteAt([]byte("bc"), 1); n != 2 || err != nil {
		t.Fatal(n, err)
	}
	if err := os.Link(filepath.Join(dir, "a"), filepath.Join(dir, "b")); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(filepath.Join(dir, "b")); string(got) != "\x00bc" {
		t.Errorf("the file has %q", got)
	}
	if links, err := f.Links(); links != 2 || err != nil {
		t.Errorf("it has %d links: %v", links, err)
	}
	_ = f.Close()
	if _, err := f.WriteAt([]byte("d"), 0); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a write after Close gave %v", err)
	}
}
