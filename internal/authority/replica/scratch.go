package replica

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// scratchLeaves is how much a temporary file leaves free, so that it never stops appends.
const scratchLeaves = 2 * monitor.Reserve

// scratch makes a temporary file in the data folder.
func (r *Replica) scratch() (run.Scratch, error) {
	f, err := r.storage.Scratch()
	if err != nil {
		return nil, err
	}
	return sparingScratch{f, r.cfg.FS}, nil
}

type sparingScratch struct {
	run.Scratch
	fs disk.FS
}

func (s sparingScratch) WriteAt(b []byte, offset int64) (int, error) {
	if free, err := s.fs.Free(); err != nil {
		return 0, err
	} else if free < scratchLeaves+uint64(len(b)) {
		return 0, fmt.Errorf("the server's disk has only %d MiB free: use `driftproof backup`", free>>20)
	}
	return s.Scratch.WriteAt(b, offset)
}
