package consensus

import (
	"errors"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestTheRecordIsOpenedAgainAfterAFailure(t *testing.T) {
	a := &ackedFile{folder: disk.Dir(t.TempDir())}
	defer a.close()
	a.latest.Store(new(witnessRecord))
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
	a := &ackedFile{folder: disk.Dir(t.TempDir())}
	defer a.close()
	a.latest.Store(new(witnessRecord))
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
