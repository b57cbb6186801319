package cli

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func deliveryTo(t *testing.T, f *os.File) *delivery {
	t.Helper()
	t.Cleanup(func() { _ = f.Close() })
	d := &delivery{out: newOutput(f)}
	if err := d.watch(f); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestNoPositionIsKeptForAPipeOrASocket(t *testing.T) {
	socketPair := func() (r, w *os.File, _ error) {
		fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
		return os.NewFile(uintptr(fds[0]), "r"), os.NewFile(uintptr(fds[1]), "w"), err
	}
	for name, open := range map[string]func() (r, w *os.File, _ error){"pipe": os.Pipe, "socket": socketPair} {
		r, w, err := open()
		if err != nil {
			t.Fatal(err)
		}
		if err := new(delivery).watch(w); err == nil {
			t.Errorf("a %s was accepted", name)
		}
		_, _ = r.Close(), w.Close()
	}
}

func TestNoPositionIsSavedIfTheOutputCannotBeSynced(t *testing.T) {
	dir := t.TempDir()
	f, err := os.Create(filepath.Join(dir, "out"))
	if err != nil {
		t.Fatal(err)
	}
	d, c := deliveryTo(t, f), feedCmd{PositionFile: filepath.Join(dir, "position")}
	_ = f.Close()
	if err := c.savePosition(d, []byte("p")); !errors.Is(err, os.ErrClosed) {
		t.Errorf("saving gave %v", err)
	}
	if _, err := os.Stat(c.PositionFile); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("looking for the position gave %v", err)
	}
}

// That is how systemd's StandardOutput=file: opens it.
func TestAFeedResumesAtTheEndOfAFileThatIsOpenAtItsStart(t *testing.T) {
	name := filepath.Join(t.TempDir(), "out")
	for _, page := range []string{"one\n", "two\n"} {
		file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		} else if err := deliveryTo(t, file).endAtLine(true, name+".end"); err != nil {
			t.Fatal(err)
		} else if _, err := file.WriteString(page); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := os.ReadFile(name); string(got) != "one\ntwo\n" {
		t.Errorf("the file has %q", got)
	}
}
