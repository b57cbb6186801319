package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

const (
	// SnapshotDir is the folder of snapshots.
	SnapshotDir    = "snapshot"
	snapshotFormat = SnapshotDir + "/%016x-%016x.snap"
)

// ErrNoSnapshot means that the folder holds no snapshot.
var ErrNoSnapshot = errors.New("wal: there is no snapshot")

// Snapshot describes the state after the entry with this index and term.
type Snapshot struct {
	Index, Term uint64
	// Meta is the caller's, up to almost 1 MiB. It is nil if Open found that part of the file damaged.
	Meta []byte
}

// name holds the identity too, so that it survives damage to the file.
func (s Snapshot) name() string { return fmt.Sprintf(snapshotFormat, s.Index, s.Term) }

// Snapshot returns the newest snapshot. Its Index is zero if there is none.
func (l *Log) Snapshot() Snapshot {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.snapshot
}

func (l *Log) findSnapshot() error {
	names, err := l.survey(SnapshotDir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var s Snapshot
		if _, err := fmt.Sscanf(name, snapshotFormat, &s.Index, &s.Term); err != nil || name != s.name() {
			continue
		}
		if l.snapshot.Index > 0 {
			if err := l.fs.Remove(l.snapshot.name()); err != nil {
				return err
			}
		}
		l.snapshot = s
	}
	if l.snapshot.Index == 0 {
		return nil
	}
	s, err := l.copySnapshot(io.Discard)
	l.snapshot.Meta = s.Meta
	if l.snapshotDamage != nil {
		return nil
	}
	return err
}

// openSnapshot returns a reader that reports what it finds wrong to Damage as well.
func (l *Log) openSnapshot(copyTo io.Writer) (*chunkReader, disk.File, error) {
	l.installing.Lock()
	defer l.installing.Unlock()
	s := l.Snapshot()
	if s.Index == 0 {
		return nil, nil, ErrNoSnapshot
	}
	bad := func(offset int64) error {
		d := &Damage{File: s.name(), Offset: offset, First: 1, Last: s.Index, Snapshot: true}
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.snapshot.Index == s.Index && l.snapshotDamage == nil {
			l.snapshotDamage = d
		}
		return d
	}
	file, err := l.fs.Open(s.name())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, bad(0)
	} else if err != nil {
		return nil, nil, err
	}
	return &chunkReader{from: io.NewSectionReader(file, 0, math.MaxInt64), copyTo: copyTo, bad: bad}, file, nil
}

func (l *Log) copySnapshot(to io.Writer) (Snapshot, error) {
	r, file, err := l.openSnapshot(to)
	if err != nil {
		return Snapshot{}, err
	}
	s, err := r.all()
	return s, errors.Join(err, file.Close())
}

// ReadSnapshot opens the newest snapshot's state. The reader returns only verified bytes, fails
// with a *Damage, and goes on working when a newer snapshot replaces this one.
func (l *Log) ReadSnapshot() (Snapshot, io.ReadCloser, error) {
	r, file, err := l.openSnapshot(io.Discard)
	if err != nil {
		return Snapshot{}, nil, err
	}
	s, err := r.head()
	if err != nil {
		return Snapshot{}, nil, errors.Join(err, file.Close())
	}
	return s, struct {
		io.Reader
		io.Closer
	}{r, file}, nil
}

// OpenSnapshotFile verifies the newest snapshot's file, and opens it for another server's ReceiveSnapshot.
// It can still be read when a newer snapshot has replaced it.
func (l *Log) OpenSnapshotFile() (*io.SectionReader, io.Closer, error) {
	var size byteCount
	r, file, err := l.openSnapshot(&size)
	if err != nil {
		return nil, nil, err
	}
	if _, err := r.all(); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return io.NewSectionReader(file, 0, int64(size)), file, nil
}

type byteCount int64

func (c *byteCount) Write(b []byte) (int, error) {
	*c += byteCount(len(b))
	return len(b), nil
}

// SaveSnapshot writes and installs a snapshot. It does not compact the log.
func (l *Log) SaveSnapshot(s Snapshot, state func(io.Writer) error) error {
	r, err := l.stage(nil, func(w io.Writer) (Snapshot, error) { return s, writeSnapshot(w, s, state) })
	if err != nil {
		return err
	}
	return r.Install()
}

// ReceiveSnapshot verifies and stores what OpenSnapshotFile gave, and reads no further. It hurries only if the log cannot do without it.
func (l *Log) ReceiveSnapshot(from io.Reader) (*Received, error) {
	needed := true
	return l.stage(func() bool { return needed }, func(w io.Writer) (Snapshot, error) {
		r := &chunkReader{from: from, copyTo: w, bad: func(offset int64) error {
			return fmt.Errorf("wal: receiving a snapshot, at offset %d: %w", offset, errChunk)
		}}
		s, err := r.head()
		if err != nil {
			return s, err
		}
		l.mu.RLock()
		needed = l.snapshotDamage != nil || !l.terms.holds(s.Index, s.Term)
		l.mu.RUnlock()
		return s, r.rest()
	})
}

// Received is a snapshot that is on the disk and not yet in use. Call Install or Discard, once.
// A restart discards it.
type Received struct {
	Snapshot
	log       *Log
	temporary string
}

// stage leaves most of the disk's time to the log, unless it is urgent.
func (l *Log) stage(urgent func() bool, write func(io.Writer) (Snapshot, error)) (*Received, error) {
	name, file, err := l.drafts.Create()
	if err != nil {
		return nil, err
	}
	r := &Received{log: l, temporary: name}
	if r.Snapshot, err = write(priority.NewPacer(urgent).Writer(&disk.Writer{File: file})); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, errors.Join(err, r.Discard())
	}
	return r, nil
}

// Discard removes the file.
func (r *Received) Discard() error { return r.log.drafts.Remove(r.temporary) }

// Install makes this the newest snapshot, atomically, and removes the one before. If the log has a
// newer one, it discards this one instead, unless that one is damaged and the log goes back as far as
// this one. If the log does not hold the snapshot's last entry, call
// Reset next; after a crash in between, Open does so.
func (r *Received) Install() error {
	l := r.log
	l.installing.Lock()
	defer l.installing.Unlock()
	old := l.Snapshot()
	l.mu.RLock()
	repairs := l.snapshotDamage != nil && r.Index >= l.terms.base
	l.mu.RUnlock()
	if err := l.Err(); err != nil || r.Index < old.Index && !repairs {
		return errors.Join(err, r.Discard())
	}
	if err := l.drafts.Rename(r.temporary, r.name()); err != nil {
		return errors.Join(err, r.Discard())
	}
	if err := l.fs.SyncDir(SnapshotDir); err != nil {
		return l.poison(final(err))
	}
	l.mu.Lock()
	l.snapshot = r.Snapshot
	if r.Index >= l.terms.base {
		l.snapshotDamage = nil
	}
	l.mu.Unlock()
	if old.Index == 0 || old.name() == r.name() {
		return nil
	}
	if err := l.fs.Remove(old.name()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
