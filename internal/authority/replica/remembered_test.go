package replica

import (
	"errors"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

type unreadableRecord struct{ disk.FS }

func (unreadableRecord) Open(string) (disk.File, error) { return nil, syscall.EIO }

func TestAFailedReadOfTheOnlyTokenFloorStopsTheStart(t *testing.T) {
	r := &Replica{cfg: Config{Witness: disk.Dir(t.TempDir()), Record: unreadableRecord{}, Logger: slog.New(slog.DiscardHandler)}}
	if err := r.memory.load(&r.cfg); !errors.Is(err, syscall.EIO) {
		t.Errorf("after a reboot, the start gave %v", err)
	}
	if err := errors.Join(writeRemembered(r.cfg.Witness, &pb.Recovery{TokenFloor: 9}), r.memory.load(&r.cfg)); err != nil {
		t.Errorf("with a copy beside the witness, the start gave %v", err)
	}
}

func TestAFolderThatWasOnlyFoundedKnowsNoLeaseAfterAReboot(t *testing.T) {
	r := startAs(t, version.This(), version.V6, 3, true)
	if got := r.recalledForVouch().GetKnownLeaseMs(); got != anyLease.GetKnownLeaseMs() {
		t.Errorf("a recovery would wait for a lease of %d ms", got)
	}
}

func TestTokensAndBarsAreNotRecordedUnderABareMountPoint(t *testing.T) {
	folder := disk.Dir(filepath.Join(t.TempDir(), "unmounted"))
	if writeRemembered(folder, anyLease) == nil || new(recordedBars).save(folder) == nil {
		t.Error("the record's folder was made again")
	}
}
