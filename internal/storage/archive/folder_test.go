package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// overtaken is a folder in which a rival stores an object at the last moment.
type overtaken struct {
	disk.WriteOnce
	rival func(to string)
}

func (o overtaken) Rename(from, to string) error { o.rival(to); return o.WriteOnce.Rename(from, to) }
func (o overtaken) Link(from, to string) error   { o.rival(to); return o.WriteOnce.Link(from, to) }

func TestPutNewInAFolderLeavesAnObjectThatComesAtTheLastMoment(t *testing.T) {
	dir := t.TempDir()
	a := New(Folder{FS: overtaken{disk.WriteOnce{Dir: disk.Dir(dir)}, func(to string) {
		if to == "run" {
			if err := os.WriteFile(filepath.Join(dir, to), []byte("rival"), 0o600); err != nil {
				t.Error(err)
			}
		}
	}}}, clock.System{})
	for name, want := range map[string]string{"run": "rival", "other": "new"} {
		err := a.PutNew(t.Context(), name, section([]byte("new")))
		if got, _ := os.ReadFile(filepath.Join(dir, name)); err != nil || string(got) != want {
			t.Errorf("%s holds %q (%v)", name, got, err)
		}
	}
	if names, err := a.List(t.Context()); err != nil || len(names) != 2 {
		t.Errorf("the folder has %v (%v)", names, err)
	}
}
