package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A reboot takes the witness away, and an old image of the data folder then looks like a power cut. So the record has a copy of
// the witness, which is synced after each write of the log, and before the server acknowledges that. A server goes on without
// a record that fails or hangs (record_note.go), and the copy can show that a disk has lost writes, but never that it is current.
// See journal/witness-in-the-record.md.
const ackedName = "acknowledged"

// ackedFile is that copy. It has a goroutine of its own, so that the log's can stop waiting for it.
type ackedFile struct {
	folder        disk.FS // nil if the server keeps no record
	file          disk.File
	made          bool // the file has been open in this run
	latest, saved atomic.Pointer[witnessRecord]
	// failing is set only while the status says so.
	failing atomic.Bool
	// unchecked asks whether the open file still has its name. A write succeeds though it was deleted, or a mount hides it.
	unchecked atomic.Bool
	// tried fires when saved or failing may have changed.
	tried wake.Signal
}

// readAcked returns nil if the record has no sound copy of the witness. That of a halted server is zero.
func readAcked(folder disk.FS) (*witnessRecord, error) {
	b, err := disk.ReadFile(folder, ackedName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parseWitness(b), nil
}

func (a *ackedFile) isBehind() bool { return a.folder != nil && a.saved.Load() != a.latest.Load() }

// update saves the copy, unless it is known to be current.
func (a *ackedFile) update() error {
	if a.unchecked.Swap(false) && a.file != nil {
		if b, _ := disk.ReadFile(a.folder, ackedName); !bytes.HasPrefix(b, a.saved.Load().code()) {
			a.drop()
		}
	}
	if a.latest.Load() == nil || a.file != nil && !a.isBehind() && !a.failing.Load() {
		return nil
	}
	return a.save()
}

func (a *ackedFile) drop() {
	_ = a.file.Close()
	a.file = nil
}

func (a *ackedFile) save() error {
	if a.file == nil {
		if err := a.open(); err != nil {
			return err
		}
	}
	latest := a.latest.Load()
	_, err := a.file.WriteAt(latest.code(), 0)
	if err = cmp.Or(err, a.file.Sync()); err != nil {
		a.drop() // its disk may be mounted anew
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

// awaitAcked returns once the record knows of the log's last write, or the status and the data folder say that it cannot be kept.
func (n *Node) awaitAcked() error {
	a := &n.disk.acked
	if !a.isBehind() {
		return n.disk.noteRecord()
	}
	n.ackedChanged.Ring()
	for tried := a.tried.Wait(); a.isBehind() && !a.failing.Load(); tried = a.tried.Wait() {
		select {
		case <-tried:
		case <-n.ctx.Done():
			return errStopped
		}
	}
	return n.disk.noteRecord()
}
