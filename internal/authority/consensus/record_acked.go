package consensus

import (
	"cmp"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A reboot takes the witness away, and an old image of the data folder then looks like a power cut. So the record has a copy of
// the witness, which is synced after each write of the log, and before the server acknowledges that. A server goes on without
// a record that fails or hangs, so the copy can show that a disk has lost writes, but never that it is current.
// See journal/witness-in-the-record.md.
const (
	ackedName  = "acknowledged"
	ackedRetry = 100 * time.Millisecond
)

// ackedFile is that copy. It has a goroutine of its own, so that the log's can stop waiting for it.
type ackedFile struct {
	folder        disk.FS // nil if the server keeps no record
	file          disk.File
	made          bool // the file has been open in this run
	latest, saved atomic.Pointer[witnessRecord]
	// failing is set only while the status says so.
	failing atomic.Bool
	// tried fires when saved or failing may have changed.
	tried wake.Signal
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

func (a *ackedFile) isBehind() bool { return a.folder != nil && a.saved.Load() != a.latest.Load() }

func (a *ackedFile) save() error {
	if a.file == nil {
		if err := a.open(); err != nil {
			return err
		}
	}
	latest := a.latest.Load()
	_, err := a.file.WriteAt(latest.code(), 0)
	if err = cmp.Or(err, a.file.Sync()); err != nil {
		_ = a.file.Close() // its disk may be mounted anew
		a.file = nil
		return err
	}
	a.saved.Store(latest)
	return nil
}

func (a *ackedFile) open() error {
	if a.made { // a new file might lie in a bare mount point, where the disk's return would hide it
		file, err := a.folder.Open(ackedName)
		if err == nil {
			a.file = file
		}
		return err
	}
	if err := a.folder.MkdirAll("."); err != nil {
		return err
	}
	file, err := openOrCreate(a.folder, ackedName)
	if err != nil {
		return err
	} else if err := a.folder.SyncDir("."); err != nil {
		return errors.Join(err, file.Close())
	}
	a.file, a.made = file, true
	return nil
}

// close saves the last word. The server has done without the copy whenever that failed, and so it does here.
func (a *ackedFile) close() {
	if a.isBehind() {
		_ = a.save()
	}
	if a.file != nil {
		_ = a.file.Close()
	}
}

// awaitAcked returns once the record knows of the log's last write, or the status says that it cannot be kept.
func (n *Node) awaitAcked() {
	a := &n.disk.acked
	if !a.isBehind() {
		return
	}
	n.ackedChanged.Ring()
	for tried := a.tried.Wait(); a.isBehind() && !a.failing.Load(); tried = a.tried.Wait() {
		select {
		case <-tried:
		case <-n.ctx.Done():
			return
		}
	}
}

// saveAcked tries until it has succeeded in good time, or the node stops.
func (n *Node) saveAcked(struct{}) {
	a := &n.disk.acked
	report := func(failure error) { // it needs n.mu
		n.core.record.ackedFailure = failure
		a.failing.Store(failure != nil)
		a.tried.Fire()
	}
	for {
		ended := false // it needs n.mu
		watch := n.config.Clock.AfterFunc(recordHungAfter, func() {
			n.run(func(clock.Instant) {
				if !ended {
					report(errRecordHung)
				}
			})
		})
		err := a.save()
		if a.tried.Fire(); !watch.Stop() {
			err = cmp.Or(err, errRecordHung)
		}
		if err != nil || a.failing.Load() {
			n.run(func(clock.Instant) {
				ended = true
				report(err)
			})
		}
		if err == nil || clock.Sleep(n.ctx, n.config.Clock, ackedRetry) != nil {
			return
		}
	}
}
