package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestEachNewFolderIsSyncedIntoItsParent(t *testing.T) {
	root := t.TempDir()
	for _, want := range [][]string{{root, filepath.Join(root, "a")}, nil} {
		var synced []string
		err := makeFolders(filepath.Join(root, "a", "b"), func(parent string) error {
			synced = append(synced, parent)
			return nil
		})
		if err != nil || !slices.Equal(synced, want) {
			t.Errorf("synced %q, not %q: %v", synced, want, err)
		}
	}
}

func TestFreeSpaceCountsFragments(t *testing.T) {
	if free := freeBytes(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}); free != 40960 {
		t.Errorf("%d bytes are free", free)
	}
	if free, err := Dir(t.TempDir()).Free(); free == 0 || err != nil {
		t.Errorf("%d bytes are free: %v", free, err)
	}
}

func TestAnExhaustedQuotaIsAFullDisk(t *testing.T) {
	if err := quotaIsFull(&os.PathError{Op: "write", Err: unix.EDQUOT}); !errors.Is(err, unix.ENOSPC) {
		t.Error(err)
	}
	if err := quotaIsFull(unix.EIO); errors.Is(err, unix.ENOSPC) {
		t.Error(err)
	}
}

func TestAClosedFileIsNotSynced(t *testing.T) {
	f, err := Dir(t.TempDir()).Create("f")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		t.Fatal(err)
	}
	if err := f.Sync(); !errors.Is(err, os.ErrClosed) {
		t.Error(err)
	}
}

func TestPunchingSparesAFileThatHasAnotherLink(t *testing.T) {
	dir, data := t.TempDir(), bytes.Repeat([]byte{7}, 64<<10)
	if err := errors.Join(os.WriteFile(dir+"/a", data, 0o600), os.Link(dir+"/a", dir+"/b")); err != nil {
		t.Fatal(err)
	}
	f, err := CopyOnWrite(Dir(dir)).Open("a")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	err = f.Punch(0, 32<<10)
	if other, _ := os.ReadFile(dir + "/b"); err == nil || !bytes.Equal(other, data) {
		t.Fatalf("the other name lost bytes, or the call gave %v", err)
	}
	if err = errors.Join(os.Remove(dir+"/b"), f.Punch(0, 32<<10)); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	clear(data[:32<<10])
	if own, _ := os.ReadFile(dir + "/a"); err != nil || !bytes.Equal(own, data) {
		t.Errorf("with one name, the file has the wrong bytes: %v", err)
	}
}

func TestAFileSystemWithNoInodesLeftIsFull(t *testing.T) {
	for _, c := range []struct{ inodes, left, want uint64 }{
		{20000, 0, 0}, {20000, 100, 100 << 20}, {20000, 5000, 1 << 40},
		{0, 0, 1 << 40}, {100, 100, 1 << 40}, // these do not count theirs
	} {
		if free := usableBytes(&unix.Statfs_t{Bavail: 1 << 28, Frsize: 4096, Files: c.inodes, Ffree: c.left}); free != c.want {
			t.Errorf("with %d of %d inodes left, %d MiB are free", c.left, c.inodes, free>>20)
		}
	}
}

func TestADirectReadGivesWhatACachedOneDoes(t *testing.T) {
	dir, data := Dir(t.TempDir()), bytes.Repeat([]byte("unsynced "), 1000)
	file, err := dir.Create("f")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt(data, 0); errors.Join(err, dir.Remove("f")) != nil {
		t.Fatal(err)
	}
	for _, c := range [][2]int{{0, 4096}, {1, 2}, {500, 5000}, {8990, 10}, {8990, 11}, {8000, 1 << 20}, {9000, 1}, {9100, 1}, {20000, 5}} {
		got, want := make([]byte, c[1]), make([]byte, c[1])
		n, err := file.(osFile).readDirect(got, int64(c[0]))
		if errors.Is(err, errors.ErrUnsupported) {
			t.Skip(err)
		}
		if wantN, wantErr := file.ReadAt(want, int64(c[0])); n != wantN || !errors.Is(err, wantErr) || !bytes.Equal(got, want) {
			t.Errorf("%d bytes at %d gave %d and %v, and not %d and %v", c[1], c[0], n, err, wantN, wantErr)
		}
	}
}
