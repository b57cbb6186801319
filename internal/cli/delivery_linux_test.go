package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// withoutOverride runs f on a thread that, even as root, may open only what a file's mode allows. The thread ends with it.
func withoutOverride(f func() error) error {
	ended := make(chan error)
	go func() {
		runtime.LockOSThread()
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]); err != nil {
			ended <- err
			return
		}
		ended <- f()
	}()
	return <-ended
}

func TestAFeedResumesIntoAFileThatItMayNotReadOnlyAtTheEndOfALine(t *testing.T) {
	dir := t.TempDir()
	// run is one run of the command, which writes a page and then a part of the next.
	run := func(name, page, part string) error {
		file, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o200)
		if err != nil {
			t.Fatal(err)
		}
		d := deliveryTo(t, file)
		if err := withoutOverride(func() error { return d.endAtLine(true, filepath.Join(dir, "position.end")) }); err != nil {
			return err
		}
		_, err = file.WriteString(page)
		err = errors.Join(err, d.endPage())
		_, torn := file.WriteString(part)
		return errors.Join(err, torn, d.sync())
	}
	if err := errors.Join(run("out", "one\n", ""), run("out", "two\n", "thr")); err != nil {
		t.Fatal(err)
	}
	if err := run("out", "three\n", ""); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("after half a line, a run gave %v", err)
	}
	if err := os.WriteFile(filepath.Join(dir, "other"), []byte("8 bytes,"), 0o200); err != nil {
		t.Fatal(err)
	}
	if err := run("other", "three\n", ""); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("into another file of the noted size, a run gave %v", err)
	}
	if err := run("empty", "three\n", ""); err != nil {
		t.Error(err)
	}
}
