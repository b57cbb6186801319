// Package wal keeps a server's Raft log, hard state and snapshot on disk. Every call is
// synchronous, and the package starts no goroutine.
//
// Two ideas carry its recovery.
//
// Every sector has its own checksum. A disk writes a sector whole or not at all, so after a power
// cut each sector of the last write is either the new one or what was there before: zeros, or a
// valid sector of an older write. A sector that is neither was damaged. That tells a torn write
// from a damaged one even when nothing follows it, which one checksum over a record cannot.
//
// Every write describes the whole log. It carries, twice, a summary: the hard state, and the term
// of every entry in run-length form. Raft guarantees that an index and a term identify an entry.
// So recovery replays nothing: it finds the last summary, and then looks for the entries that
// it names, wherever they are. What it cannot find is damage of known identity, whether a bit
// flipped or a whole segment vanished, and a repair is just that entry written again.
package wal

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

var (
	// ErrCompacted means that the entry is older than the first one kept.
	ErrCompacted = errors.New("wal: the entry was compacted")
	// ErrUnavailable means that the entry is past the end of the log.
	ErrUnavailable = errors.New("wal: the entry is past the end of the log")
	// ErrClosed means that the log was closed.
	ErrClosed = errors.New("wal: the log is closed")
)

// Entry is one entry of the Raft log.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// State is what a server must remember besides its entries. It is saved whole with every write.
type State struct {
	Term, Vote, Commit uint64
	// A server that was once unsure of its disk votes only in terms above TermFloor. One that still is
	// knows that entry FloorIndex was committed.
	TermFloor, FloorIndex uint64
	// Founding is a random number that tells this folder's cluster from an earlier one of the same name, or zero.
	Founding uint64
	// Run identifies the process that wrote the state to its witness.
	Run uint64
	// Lost is set by Open when there are signs that synced writes at the end of the log are gone
	// beyond recognition, so that this state may be an old one. It stays set until it is saved unset.
	Lost bool
	// Extra is a few more bytes of the caller's.
	Extra string
}

// Mark names a synced write. Writes grows with each one, also over restarts, and may skip numbers.
type Mark struct{ Run, Writes uint64 }

// Damage is synced data that can no longer be read.
type Damage struct {
	File   string
	Offset int64
	// First and Last are the entries affected. Their terms are still known.
	First, Last uint64
	// Snapshot is set if it is the snapshot that is damaged or missing. Any that reaches the log repairs it.
	Snapshot bool
}

func (d *Damage) Error() string {
	what := fmt.Sprintf("entries %d to %d", d.First, d.Last)
	if d.Snapshot {
		what = fmt.Sprintf("the snapshot through entry %d", d.Last)
	}
	return fmt.Sprintf("wal: %s is damaged or missing at offset %d: %s must be repaired from another server", d.File, d.Offset, what)
}

// Options tune a Log. The zero value suits a server.
type Options struct {
	// Segments start at MinSegment bytes (default 1 MiB) and double up to MaxSegment (default 64 MiB).
	MinSegment, MaxSegment int64
	// Witness is a write known to have been synced. If it looks torn, it is reported as damaged instead.
	Witness Mark
}

// Log is the log and the snapshot in one folder. It is safe for concurrent use, and readers never
// wait for a write to reach the disk.
type Log struct {
	// cramped says that the disk has been short of space.
	cramped atomic.Bool

	fs     disk.FS
	drafts *disk.Drafts // of snapshots
	opts   Options

	// The locks are taken in this order. Only mu is never held over I/O.
	writing     sync.Mutex
	maintaining sync.Mutex // guards free
	naming      sync.Mutex // held while a file becomes the next segment
	installing  sync.Mutex // held while a file becomes the snapshot
	mu          sync.RWMutex

	// Guarded by writing.
	attempt        uint64 // the last number given to a write, failed ones included
	tail           uint32 // the first unused sector of active
	header, buffer []byte
	receipt        disk.File // nil until it is first written
	smallWrites    int       // in a row, that needed little of buffer

	free     []freeSegment
	holeStep []byte // extendBlank's buffer

	// Guarded by mu.
	state          State
	writes         uint64
	run            uint64 // see BeginRun
	terms          terms
	places         []place                // of the entries after terms.base
	damaged        bool                   // false only if no place is missing
	unread         map[uint64]unreadEntry // by index
	syncedBase     uint64                 // terms.base as of the last synced write
	syncedIn       uint32                 // the segment with that write, which is the only record of the state
	segments       map[uint32]*segment
	active         *segment // nil before the first write; changing it takes writing and naming too
	used           int64    // bytes of active
	blank          int64    // bytes of zeros in the unfinished blank
	largestFree    int64    // the size of the largest in free
	usualWrite     int      // bytes, smoothed
	snapshot       Snapshot
	snapshotDamage *Damage
	err            error
}

// State returns the state last saved.
func (l *Log) State() State {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.state
}

// Mark returns the last synced write. It is zero for a log that was never written.
func (l *Log) Mark() Mark {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return Mark{l.state.Run, l.writes}
}

// BeginRun has all later writes carry a State.Run, also those that the log makes for itself. Otherwise these could bring
// an old copy of the log to the Mark that an earlier run had reached.
func (l *Log) BeginRun(run uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.run = run
}

// Err returns why the log takes no more writes, or nil.
func (l *Log) Err() error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.err
}

// poison stops all further writes. After a failed sync the kernel may have dropped the data and
// will report success next time, so only a fresh look at the disk can tell what it holds.
func (l *Log) poison(cause error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = fmt.Errorf("wal: the log takes no more writes; check the disk and restart the server: %w", cause)
	}
	return l.err
}

// Close waits for a write or maintenance in progress, and closes the files.
func (l *Log) Close() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.maintaining.Lock()
	defer l.maintaining.Unlock()
	l.mu.Lock()
	segments := l.segments
	l.segments, l.err = nil, ErrClosed
	l.mu.Unlock()
	var err error
	if l.receipt != nil {
		err, l.receipt = l.receipt.Close(), nil
	}
	for _, s := range segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}
