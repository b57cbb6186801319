package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A reboot takes the witness away, and an old image of the data folder then looks like a power cut. So a server acknowledges
// nothing that its record lacks, however long that takes. This file begins with a copy of the witness, and then has the slots of
// record_redo.go. It can show that a disk has lost writes, but never that it is current. See models/record.pml.
const ackedName = "acknowledged"

// recordJob is what the record must learn of one write of the log.
type recordJob struct {
	// ahead, if set, can be saved before the log has finished. done is the log once it has.
	ahead *redo
	done  atomic.Pointer[witnessRecord]
	// clears asks for the slots to be emptied.
	clears bool
	// members, if set, are tried once, with the outcome in membersErr.
	members    *pb.Membership
	membersErr error
}

// ackedFile is that file. A Node gives it a goroutine of its own, so that both disks work at once, and one that hangs delays no stop.
type ackedFile struct {
	folder        disk.FS // nil if the server keeps no record
	wanted, saved atomic.Pointer[recordJob]
	// post has update called, and await returns once that has saved what is wanted.
	post  func()
	await func() error
	// unchecked asks whether the name now leads to another file, as after a mount.
	unchecked atomic.Bool
	// tried fires when saved may have changed.
	tried wake.Signal

	// The rest belongs to update.
	file disk.File
	made bool // the file has been open in this run
	// head is how the last write of the open file began, at headAt.
	head   []byte
	headAt int64
	// slot is the next to be written, and slots counts those since the copy. sectored says which layout the file's slots have.
	slot, slots     int64
	sectored        bool
	buffer, sectors []byte
}

// keepIn has the caller's goroutine do the work.
func (a *ackedFile) keepIn(folder disk.FS) {
	a.folder, a.post, a.await = folder, func() { _ = a.update() }, a.update
}

func (a *ackedFile) isBehind() bool { return a.folder != nil && a.saved.Load() != a.wanted.Load() }

// begin starts on a write that the log is about to do.
func (a *ackedFile) begin(p *recordJob) {
	a.wanted.Store(p)
	a.post()
}

// finish returns once the record knows that the log has come so far.
func (a *ackedFile) finish(p *recordJob, log *witnessRecord) error {
	p.done.Store(log)
	if a.wanted.Store(p); !a.isBehind() {
		return nil
	}
	return a.await()
}

// clear leaves no entry in the record.
func (a *ackedFile) clear(log *witnessRecord) error { return a.finish(&recordJob{clears: true}, log) }

// update saves what is wanted, unless the file is known to have it.
func (a *ackedFile) update() error {
	if a.unchecked.Swap(false) && a.file != nil && a.isReplaced() {
		a.drop()
	}
	p := a.wanted.Load()
	if p == nil || a.file != nil && p == a.saved.Load() {
		return nil
	} else if p.members != nil {
		p.members, p.membersErr = nil, writeRecord(a.folder, p.members)
	}
	if err := a.open(); err != nil {
		return err
	}
	var err error
	if done := p.done.Load(); done != nil {
		err = a.saveCopy(done, p.clears)
	} else if err = a.saveRedo(p.ahead); errors.Is(err, syscall.ENOSPC) {
		p.clears = true // of a part of the slot
		return nil      // the copy needs no new block, and follows once the log has finished
	}
	if err != nil {
		a.drop() // its disk may be mounted anew
		return err
	}
	a.saved.Store(p)
	return nil
}

// isReplaced is false for a file that has only lost its name. That stays current, and the next start either finds it or misses it.
func (a *ackedFile) isReplaced() bool {
	named, err := a.folder.Open(ackedName)
	if err != nil {
		return false
	}
	defer named.Close()
	head := make([]byte, len(a.head))
	n, _ := named.ReadAt(head, a.headAt)
	return !bytes.Equal(head[:n], a.head)
}

func (a *ackedFile) write(b []byte, at int64) error {
	_, err := a.file.WriteAt(b, at)
	if err = cmp.Or(err, a.file.Sync()); err == nil {
		a.head, a.headAt = append(a.head[:0], b[:min(len(b), codedWitness)]...), at
	}
	return err
}

// saveCopy empties the slots only once the copy is safe, since until then they may be all that tells of the last writes.
// It always empties those of a file that has just been opened, where a write may have failed halfway.
func (a *ackedFile) saveCopy(log *witnessRecord, clears bool) error {
	clears, a.slots = clears || a.head == nil, 0
	if err := a.write(log.code(), 0); err != nil || !clears {
		return err
	}
	if size, err := a.file.Size(); err != nil || size <= codedWitness {
		return err
	}
	return cmp.Or(a.file.Truncate(codedWitness), a.file.Sync())
}

func (a *ackedFile) drop() {
	_ = a.file.Close()
	a.file, a.head = nil, nil
}

func (a *ackedFile) open() error {
	if a.file != nil {
		return nil
	} else if a.made { // a new file might lie in a bare mount point, where the disk's return would hide it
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

// close leaves only a copy of the witness, if there is one and that can be done. All that was acknowledged is saved anyway.
func (a *ackedFile) close(log *witnessRecord) {
	if a.folder != nil && log != nil && a.open() == nil {
		_ = a.saveCopy(log, true)
	}
	if a.file != nil {
		a.drop()
	}
}

// readAcked returns the copy of the witness, or nil if there is no sound one. That of a halted server is zero. It also returns any later write.
// If the file is damaged, it returns what is sound together with wire.ErrGarbled.
func readAcked(folder disk.FS) (*witnessRecord, *redo, error) {
	b, err := disk.ReadFile(folder, ackedName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	copied := parseWitness(b)
	if len(b) == 0 { // a run has ended before its first write
		return nil, nil, nil
	} else if copied == nil {
		return nil, nil, wire.ErrGarbled
	}
	later, err := latestRedo(b, copied)
	return copied, later, err
}
