package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
)

// Disk does a Core's jobs on the log, the witness and the record. Its methods are synchronous, and different
// ones may run at the same time.
type Disk struct {
	log     *wal.Log
	witness *witness
	acked   ackedFile
	// version returns the cluster's.
	version func() uint8

	// writing keeps an erasure of the record out of a Write, and guards what follows.
	writing sync.Mutex
	// last is the log as the record last had to learn of it in this run, or nil.
	last *witnessRecord
	// redone stands for the record's slots once the log has all that they had at the start, and is otherwise nil.
	redone *witnessRecord
	// recordLasts says that the next start should find the record. notedRun is the run of which the witness says whether that is so.
	recordLasts bool
	notedRun    uint64
	// cramped says that the last write did not fit the disk.
	cramped bool

	written []wal.Entry // Write's buffer
	applied []Entry     // Apply's buffer
}

// errReplaced means that an entry has left the log since it was asked for.
var errReplaced = errors.New("the entry is no longer in the log")

// Write does a Write. After a full disk, the Core hands out the same job again.
func (d *Disk) Write(w *Write) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	if w.discard != nil {
		_ = w.discard.Discard() // the next start removes it anyway
		w.discard = nil
	}
	if w.install != nil {
		if err := w.install.Install(); err != nil {
			return d.check(fmt.Errorf("installing a snapshot: %v", err)) //nolint:errorlint // the file is gone, so this cannot be retried
		}
		w.install, w.installed = nil, d.log.Snapshot().Index
	}
	if w.reset != (position{}) {
		state := w.state
		state.Commit = w.reset.index
		if err := d.log.Reset(state, w.reset.index, w.reset.term); err != nil {
			return d.check(err)
		}
		w.reset = position{}
	}
	d.log.Compact(w.compact)
	defer func() { clear(d.written) }()
	if err := d.log.Repair(d.convert(w.repairs)); err != nil {
		return d.check(err)
	}
	p := &recordJob{members: w.members}
	if w.save {
		if err := d.save(w, p); err != nil {
			return err
		}
	}
	w.read, _ = d.load(w.read) // a failure shows as damage
	if w.inspect {
		w.damage = d.log.Damage()
	}
	if w.forgets && !w.witnessed {
		d.last = new(witnessRecord)
		return errors.Join(d.witness.forget(), d.acked.clear(d.last))
	}
	if !w.save && !w.records || !w.witnessed {
		return nil
	}
	if w.alone && len(w.entries) > 0 {
		if err := d.log.WriteReceipt(); err != nil {
			return d.check(err)
		}
	}
	d.last = new(describe(d.log, w.history))
	if w.save { // or else the witness must go on naming this run as the next
		if err := d.witness.record(*d.last); err != nil {
			return err
		}
	}
	if err := d.acked.finish(p, d.last); err != nil {
		return err
	}
	if w.recordErr = p.membersErr; d.notedRun != d.last.Run && d.witness.noteRecord(d.recordLasts, d.last.Run) {
		d.notedRun = d.last.Run
	}
	return nil
}

// save writes the log, and has the record take a plain write meanwhile.
func (d *Disk) save(w *Write, p *recordJob) error {
	if p.ahead = d.plain(w); p.ahead != nil {
		d.acked.begin(p)
	}
	err := d.check(d.log.Save(w.state, d.convert(w.entries)))
	if d.cramped = errors.Is(err, syscall.ENOSPC); d.cramped && p.ahead != nil { // a start on this disk could not add the entries either
		return errors.Join(err, d.acked.clear(d.last))
	}
	return err
}

// eraseRecord leaves no entry in the record.
func (d *Disk) eraseRecord() error {
	d.writing.Lock()
	defer d.writing.Unlock()
	if d.last != nil {
		return d.acked.clear(d.last)
	} else if d.acked.folder != nil { // the first write of a run does it
		return errors.New("the server has yet to write its record")
	}
	return nil
}

func (d *Disk) convert(entries []*raftpb.Entry) []wal.Entry {
	d.written = d.written[:0]
	for _, e := range entries {
		d.written = append(d.written, wal.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: uint8(e.GetType()), Data: e.Data})
	}
	return d.written
}

// check passes an error on. If the log has failed for good, it first sees to it that the next run
// does not trust the disk: after a failed sync, nobody knows what it holds.
func (d *Disk) check(err error) error {
	if failed := d.log.Err(); err != nil && failed != nil && !errors.Is(failed, wal.ErrClosed) {
		return errors.Join(failed, d.witness.forget())
	}
	return err
}

// Load reads the entries of a message that are only on disk. If it fails, drop the message and
// tell the Core about any Damage.
func (d *Disk) Load(m *Message) (err error) {
	m.Entries, err = d.load(m.Entries)
	return err
}

func (d *Disk) load(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if !slices.ContainsFunc(entries, isPlaceholder) {
		return entries, nil
	}
	end := len(entries)
	for !isPlaceholder(entries[end-1]) {
		end--
	}
	loaded := slices.Clone(entries)
	for i := 0; i < end; {
		read, err := d.log.Entries(entries[i].GetIndex(), entries[end-1].GetIndex()+1, maxMessage)
		if errors.Is(err, wal.ErrCompacted) || errors.Is(err, wal.ErrUnavailable) {
			return nil, errReplaced
		} else if err != nil {
			return nil, err
		}
		for _, e := range read {
			if e.Term != entries[i].GetTerm() {
				return nil, errReplaced
			}
			loaded[i] = newEntry(e.Index, e.Term, raftpb.EntryType(e.Type), e.Data)
			i++
		}
	}
	return loaded, nil
}

// Apply does an Apply.
func (d *Disk) Apply(job *Apply, app Applier) (err error) {
	app.Settled(job.settled)
	if job.restore {
		job.through, err = d.restore(app)
	} else if len(job.entries) > 0 {
		job.through, err = d.apply(job.entries, app)
	}
	job.epochs, job.halt = app.Epochs()
	if founded, ok := app.(Founded); ok {
		job.settings = founded.Settings()
	}
	if _, damaged := errors.AsType[*wal.Damage](err); damaged || errors.Is(err, errReplaced) {
		job.damage, err = d.log.Damage(), nil
	}
	return err
}

func (d *Disk) restore(app Applier) (uint64, error) {
	snap, state, err := d.log.ReadSnapshot()
	if err != nil {
		return 0, err
	}
	defer state.Close()
	if err := app.Restore(snap.Index, state); err != nil {
		if damage := d.log.Damage(); len(damage) > 0 && damage[0].Snapshot {
			return 0, &damage[0]
		}
		return 0, fmt.Errorf("restoring the snapshot at entry %d: %w", snap.Index, err)
	}
	return snap.Index, nil
}

func (d *Disk) apply(entries []*raftpb.Entry, app Applier) (uint64, error) {
	entries, err := d.load(entries)
	if err != nil {
		return 0, err
	}
	d.applied = d.applied[:0]
	for _, e := range entries {
		entry := Entry{Index: e.GetIndex(), Term: e.GetTerm()}
		if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 {
			entry.Data = e.Data
		}
		d.applied = append(d.applied, entry)
	}
	app.Apply(d.applied)
	clear(d.applied)
	return entries[len(entries)-1].GetIndex(), nil
}

// SaveSnapshot writes the snapshot that Core.DescribeSnapshot described.
func (d *Disk) SaveSnapshot(s wal.Snapshot, state func(io.Writer) error) error {
	return d.check(d.log.SaveSnapshot(s, state))
}

// OpenSnapshot checks and opens the newest snapshot for a peer's Fetch. If it fails, tell the Core about any Damage.
func (d *Disk) OpenSnapshot(atLeast uint64) (*io.SectionReader, io.Closer, error) {
	if index := d.log.Snapshot().Index; index < atLeast {
		return nil, nil, fmt.Errorf("the snapshot reaches entry %d, not %d", index, atLeast)
	}
	return d.log.OpenSnapshotFile()
}

// ReceiveSnapshot stores what a peer's OpenSnapshot gave.
func (d *Disk) ReceiveSnapshot(job *Fetch, from io.Reader) (err error) {
	if job.received, err = d.log.ReceiveSnapshot(from); err != nil {
		return err
	}
	job.membership, err = parseMembership(job.received.Meta)
	return err
}

// Damage lists what is known to be damaged, for Core.Damaged.
func (d *Disk) Damage() []wal.Damage { return d.log.Damage() }

// NeedsMaintenance reports whether Maintain has work. Only a Write turns it true.
func (d *Disk) NeedsMaintenance() bool { return d.log.NeedsMaintenance() }

// Maintain frees and prepares the log's files. The log works without it, and if it fails for good
// the next Write says so.
func (d *Disk) Maintain() error { return d.check(d.log.Maintain()) }

// Close closes the files.
func (d *Disk) Close() error {
	d.closeRecord()
	return d.closeLog()
}

func (d *Disk) closeRecord() {
	d.writing.Lock()
	last := cmp.Or(d.last, d.redone)
	d.writing.Unlock()
	d.acked.close(last)
}

func (d *Disk) closeLog() error { return errors.Join(d.log.Close(), d.witness.close()) }
