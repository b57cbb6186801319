package monitor

import (
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestBallastIsGivenUpOnlyWhenTheReserveIsGone(t *testing.T) {
	fs := &measuredDisk{FS: disk.Dir(t.TempDir())}
	b := Ballast{FS: fs}
	for _, step := range []struct{ free, held uint64 }{
		{BallastBelow, 0}, {BallastBelow - 1, ballastBytes}, {Reserve / 2, ballastBytes}, {0, 0}, {Reserve, 0}, {2 * Reserve, ballastBytes},
	} {
		fs.free = step.free
		if err := b.Adjust(); err != nil {
			t.Fatal(err)
		}
		if data, _ := disk.ReadFile(fs, "spare/ballast"); uint64(len(data)) != step.held {
			t.Errorf("with %d bytes free the ballast has %d, not %d", step.free, len(data), step.held)
		}
	}
}

type measuredDisk struct {
	disk.FS
	free uint64
}

func (d *measuredDisk) Free() (uint64, error) { return d.free, nil }

func TestTheLogsBallastGoesOnlyWhileTheLogNeedsRoom(t *testing.T) {
	fs, stuck := &measuredDisk{FS: disk.Dir(t.TempDir())}, false
	b := Ballast{FS: fs, LogStuck: func() bool { return stuck }}
	for _, step := range []struct {
		free  uint64
		stuck bool
		given int
	}{{2 * Reserve, false, 0}, {Reserve, true, 0}, {0, false, 0}, {0, true, 1}, {logPiece, true, 1}, {0, true, 2}, {2 * Reserve, false, 0}} {
		fs.free, stuck = step.free, step.stuck
		if err := b.Adjust(); err != nil {
			t.Fatal(err)
		}
		if data, _ := disk.ReadFile(fs, "spare/ballast-log"); len(data) != logBallastBytes-step.given*logPiece {
			t.Errorf("after %+v it has %d bytes", step, len(data))
		}
	}
}
