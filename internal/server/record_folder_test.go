package server

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestAServerBeginsNoRecordInItsBareMountPoint(t *testing.T) {
	data := &folder{fs: disk.Dir(t.TempDir())}
	unmounted := func(string) string { return "/" }
	mounted := func(path string) string {
		if strings.HasPrefix(path, "/records") {
			return "/records"
		}
		return "/"
	}
	for _, start := range []struct {
		name, dir  string
		mountPoint func(string) string
		refused    bool
	}{
		{"the first", "/records/c.1", unmounted, false},
		{"on a disk of its own", "/records/c.1", mounted, false},
		{"without that disk", "/records/c.1", unmounted, true},
		{"without it again", "/records/c.1", unmounted, true},
		{"with no table of mounts", "/records/c.1", func(string) string { return "" }, false},
		{"with the disk, or a new one", "/records/c.1", mounted, false},
		{"with another folder", "/home/c.1", unmounted, false},
	} {
		if err := checkRecordMount(data, start.dir, start.mountPoint, func(string) string { return "/" }); (err != nil) != start.refused {
			t.Errorf("a start %s gave %v", start.name, err)
		}
	}
}

func TestAServerBeginsNoRecordInAVolumeWhoseDiskIsMissing(t *testing.T) {
	data, dir := &folder{fs: disk.Dir(t.TempDir())}, t.TempDir()
	start := func(root string) error {
		return checkRecordMount(data, dir, func(string) string { return "/record" }, func(string) string { return root })
	}
	if err := errors.Join(start("/"), start("/")); err != nil {
		t.Fatalf("with the disk, or a new one: %v", err)
	}
	for range 2 {
		if err := start("/var/lib/record"); err == nil || !strings.Contains(err.Error(), "Mount the disk on the host") {
			t.Errorf("without the disk: %v", err)
		}
	}
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "members"), []byte("any"), 0o600), start("/moved")); err != nil {
		t.Errorf("with a record that was taken along: %v", err)
	}
}

func TestTwoProcessesShareNoRecord(t *testing.T) {
	c := Config{RecordDir: filepath.Join(t.TempDir(), "record")}
	open := func(undo *teardown) error {
		_, err := c.record(undo, &folder{fs: disk.Dir(t.TempDir())})
		return err
	}
	var first, second teardown
	if err := open(&first); err != nil {
		t.Fatal(err)
	} else if err := open(&second); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("the second got %v", err)
	}
	if err := errors.Join(first.run(), open(&second), second.run()); err != nil {
		t.Errorf("once the first had stopped: %v", err)
	}
}

func TestEachStartSavesTheNamesAboveTheRecord(t *testing.T) {
	var synced []string
	err := syncNames("/disk/a/b", "/disk", func(parent string) error {
		synced = append(synced, parent)
		return os.ErrPermission
	})
	if err != nil || !slices.Equal(synced, []string{"/disk/a", "/disk"}) {
		t.Errorf("synced %q: %v", synced, err)
	}
}
