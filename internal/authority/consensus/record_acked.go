package consensus

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A reboot takes the witness away, and an old image of the data folder then looks like a power cut. So the record has a copy of
// the witness's first two lines. It is written in the background, since no append may wait for a second disk. It may therefore
// be out of date: it can show that a disk has lost writes, but never that it is current. See journal/witness-in-the-record.md.
const (
	ackedName      = "acknowledged"
	syncAckedEvery = 100 * time.Millisecond
	ackedHungAfter = 5 * time.Second
)

var errAckedHung = errors.New("the disk does not finish a write")

// ackedFile is that copy. One goroutine may write it while another syncs it.
type ackedFile struct {
	folder  disk.FS // nil if the server keeps no record
	latest  atomic.Pointer[witnessRecord]
	written *witnessRecord
	file    atomic.Pointer[disk.File]
}

// readAcked returns nil if the record has no copy of the witness.
func readAcked(folder disk.FS) (*witnessRecord, error) {
	b, err := disk.ReadFile(folder, ackedName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if acked := parseWitness(b); err == nil && acked != nil && acked.Run != 0 {
		return acked, nil
	}
	return nil, err
}

func (a *ackedFile) write() error {
	latest := a.latest.Load()
	if a.folder == nil || latest == a.written {
		return nil
	}
	if a.file.Load() == nil {
		if err := a.open(); err != nil {
			return err
		}
	}
	_, err := (*a.file.Load()).WriteAt(latest.code(), 0)
	if err == nil {
		a.written = latest
	}
	return err
}

func (a *ackedFile) open() error {
	if err := a.folder.MkdirAll("."); err != nil {
		return err
	}
	file, err := openOrCreate(a.folder, ackedName)
	if err != nil {
		return err
	} else if err := a.folder.SyncDir("."); err != nil {
		return errors.Join(err, file.Close())
	}
	a.file.Store(&file)
	return nil
}

func (a *ackedFile) sync() error {
	if file := a.file.Load(); file != nil {
		return (*file).Sync()
	}
	return nil
}

// close saves the last word. The server has done without the copy whenever that failed, and so it does here.
func (a *ackedFile) close() {
	_ = errors.Join(a.write(), a.sync())
	if file := a.file.Load(); file != nil {
		_ = (*file).Close()
	}
}

func (n *Node) writeAcked(struct{}) {
	if n.keepTrying(n.disk.acked.write) {
		n.ackedUnsynced.Ring()
	}
}

func (n *Node) syncAcked(struct{}) {
	n.keepTrying(n.disk.acked.sync) // after a failure, the next write puts the bytes back
	_ = clock.Sleep(n.ctx, n.config.Clock, syncAckedEvery)
}

// keepTrying repeats work on the record until it succeeds or the node stops. The status shows the failure meanwhile.
func (n *Node) keepTrying(work func() error) bool {
	for failed := false; ; failed = true {
		ended := false // it needs n.mu
		watch := n.config.Clock.AfterFunc(ackedHungAfter, func() {
			n.run(func(clock.Instant) {
				if !ended {
					n.core.record.ackedFailure = errAckedHung
				}
			})
		})
		err := work()
		if hung := !watch.Stop(); hung || err != nil || failed {
			n.run(func(clock.Instant) { n.core.record.ackedFailure, ended = err, true })
		}
		if err == nil || clock.Sleep(n.ctx, n.config.Clock, syncAckedEvery) != nil {
			return err == nil
		}
	}
}
