package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func ackedIn(t *testing.T, folder disk.FS) *ackedFile {
	a := new(ackedFile)
	a.keepIn(folder)
	t.Cleanup(func() { a.close(nil) })
	return a
}

func (a *ackedFile) save() error { return a.finish(new(recordJob), new(witnessRecord)) }

func TestTheRecordIsOpenedAgainAfterAFailure(t *testing.T) {
	a := ackedIn(t, disk.Dir(t.TempDir()))
	if err := a.save(); err != nil {
		t.Fatal(err)
	} else if errors.Join(a.file.Close(), a.save()) == nil {
		t.Fatal("a closed file was written")
	}
	if err := a.save(); err != nil {
		t.Errorf("the next try gave %v", err)
	}
}

func TestAFailedRecordIsNotBegunAgainInItsBareMountPoint(t *testing.T) {
	a := ackedIn(t, disk.Dir(t.TempDir()))
	if err := errors.Join(a.save(), a.file.Close()); err != nil {
		t.Fatal(err)
	}
	mounted := a.folder
	a.folder = disk.Dir(t.TempDir())
	for range 2 {
		if a.save() == nil {
			t.Error("the record counts as kept while its disk is unmounted")
		}
	}
	if a.folder = mounted; a.save() != nil {
		t.Error("the record is not kept once its disk is back")
	}
}

func TestARecordThatWasMovedIsKeptUnderItsName(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "record")
	a := ackedIn(t, disk.Dir(dir))
	if err := errors.Join(os.Mkdir(dir, 0o700), a.save(), os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old"))); err != nil {
		t.Fatal(err)
	}
	latest := &witnessRecord{Mark: wal.Mark{Run: 1, Writes: 7}}
	err := a.finish(new(recordJob), latest)
	a.unchecked.Store(true)
	if err := errors.Join(err, a.update()); err != nil {
		t.Fatal(err)
	}
	if got, _, err := readAcked(a.folder); err != nil || got == nil || got.Mark != latest.Mark {
		t.Errorf("the folder has %+v, %v", got, err)
	}
}

func TestAServerNeverMakesItsRecordsFolder(t *testing.T) {
	folder := disk.Dir(filepath.Join(t.TempDir(), "unmounted"))
	a := ackedIn(t, folder)
	if a.save() == nil || writeRecord(folder, new(pb.Membership)) == nil {
		t.Error("the record was written under a bare mount point")
	}
}
