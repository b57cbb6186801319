package record

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxBytes = 32 << 30 // of address space; the file grows into it
	// The file grows by writing zeros, so that a full disk is an error and not a SIGBUS.
	growBytes = 64 << 10
)

var zeros [growBytes]byte

// Writer appends to one record. It is safe for concurrent use. After a failure it drops entries,
// and Err says why.
type Writer struct {
	file   *os.File
	data   []byte
	header *[headerWords]atomic.Int64

	mu     sync.Mutex
	length int  // as in the header
	size   int  // of the file
	last   Time // of the latest entry, in whole microseconds since the start
	leases Lease
	entry  []byte
	err    error
}

// Create starts a record of this process in dir.
func Create(dir string, machine int) (*Writer, error) { return CreateAt(dir, machine, Now()) }

// CreateAt is Create for a history that is made up, with times of the caller's choosing.
func CreateAt(dir string, machine int, started Time) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	// The file gets its name once it has a header, since Statuses may look at any moment.
	path := filepath.Join(dir, fmt.Sprintf("m%d-%d", machine, started))
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: f, length: headerBytes, last: started}
	if w.data, err = unix.Mmap(int(f.Fd()), 0, maxBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), f.Close())
	}
	if !w.grow(headerBytes) {
		return nil, w.Close()
	}
	w.header = (*[headerWords]atomic.Int64)(unsafe.Pointer(&w.data[0]))
	w.header[wordMagic].Store(magic)
	w.header[wordLength].Store(headerBytes)
	w.header[wordMachine].Store(int64(machine))
	w.header[wordPID].Store(int64(os.Getpid()))
	w.header[wordStarted].Store(int64(started))
	w.header[wordAt].Store(int64(started))
	if err := os.Rename(path, path+extension); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func (w *Writer) grow(size int) bool {
	for w.err == nil && w.size < size {
		if w.size == maxBytes {
			w.err = fmt.Errorf("the record %s is full: use more machines", w.file.Name())
			break
		}
		_, w.err = w.file.WriteAt(zeros[:], int64(w.size))
		w.size += growBytes
	}
	return w.err == nil
}

// begin locks the writer and starts an entry. Times are rounded up and never go back, so that an
// entry's time is never before what it tells of.
func (w *Writer) begin(kind byte, at Time, fields ...uint64) {
	w.mu.Lock()
	elapsed := max(at.Sub(w.last)+time.Microsecond-1, 0) / time.Microsecond
	w.last = w.last.Add(elapsed * time.Microsecond)
	w.entry = binary.AppendUvarint(append(w.entry[:0], kind), uint64(elapsed))
	for _, f := range fields {
		w.entry = binary.AppendUvarint(w.entry, f)
	}
}

// commit ends an entry with some bytes, and unlocks the writer.
func (w *Writer) commit(tail []byte) {
	if w.grow(w.length + len(w.entry) + len(tail)) {
		w.length += copy(w.data[w.length:], w.entry)
		w.length += copy(w.data[w.length:], tail)
		w.header[wordLength].Store(int64(w.length))
	}
	w.mu.Unlock()
}

// Grant records a new lease. Call it before anything is appended under that lease.
func (w *Writer) Grant(at Time, g Grant) Lease {
	flags := uint64(g.Worker) << 1
	if g.Held {
		flags |= 1
	}
	w.begin(kindGrant, at, uint64(g.Shard), g.Token, g.Next, flags, uint64(len(g.Cursor)))
	lease := w.leases
	w.leases++
	w.commit(g.Cursor)
	return lease
}

// Answer records the result of a lease's oldest unanswered append.
func (w *Writer) Answer(at Time, a Answer) {
	w.begin(kindAnswer+byte(a.Outcome), at, uint64(a.Lease), a.First, a.Events)
	w.commit(nil)
}

// Held records that a lease's Held() was true at some instant between since and at.
func (w *Writer) Held(at Time, l Lease, since Time) {
	w.begin(kindHeld, at, uint64(l))
	w.entry = binary.AppendUvarint(w.entry, uint64(w.last.Sub(since)))
	w.commit(nil)
}

// End records the end of a lease.
func (w *Writer) End(at Time, l Lease, how End) {
	w.begin(kindEnd, at, uint64(l), uint64(how))
	w.commit(nil)
}

// Note records a rare entry.
func (w *Writer) Note(at Time, n Note) {
	text, _ := json.Marshal(n) // a Note holds nothing that could fail
	w.begin(kindNote, at, uint64(len(text)))
	w.commit(text)
}

// Violation records a broken promise.
func (w *Writer) Violation(format string, args ...any) {
	w.Note(Now(), Note{Violation: fmt.Sprintf(format, args...)})
}

// SetStatus updates the progress that Statuses reports. Do not call it during or after Close.
func (w *Writer) SetStatus(at Time, held, confirmed, busy int64) {
	w.header[wordHeld].Store(held)
	w.header[wordConfirmed].Store(confirmed)
	w.header[wordBusy].Store(busy)
	w.header[wordAt].Store(int64(at))
}

// Err returns the failure that made the writer drop entries, if any.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// Close frees the writer, which drops later entries.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := errors.Join(w.err, unix.Munmap(w.data), w.file.Close())
	w.err = os.ErrClosed
	return err
}
