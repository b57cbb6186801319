package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

const (
	logDir        = "log"
	segmentFormat = logDir + "/%08x.seg"
	freeFormat    = logDir + "/%08x.free"
	// maxFree is how many dropped segments wait to be used again. A snapshot drops many at once, and
	// writing new ones in their place would double the disk's work.
	maxFree = 32
	// freeWhenFull of them stay when the disk is full, and are then what the log goes on in.
	freeWhenFull = 2
)

// segment is one file of the log. Ids start at 1 and rise.
type segment struct {
	id   uint32
	file disk.File
	size int64 // only a write that starts the segment may reach past this

	// Guarded by Log.mu.
	highest uint64 // no entry above this index lies here
	tainted bool   // it must not be recycled: a bad sector could pass for damage to a new write, or it is being erased
}

// freeSegment is a dropped segment, whose blocks are written already.
type freeSegment struct {
	name string
	size int64
}

func segmentName(id uint32) string { return fmt.Sprintf(segmentFormat, id) }

func (l *Log) segment(id uint32) *segment {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.segments[id]
}

// following describes the segment after the active one, and returns it if it exists.
func (l *Log) following() (id uint32, size int64, s *segment) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	id, size = 1, l.opts.MinSegment
	if l.active != nil {
		id, size = l.active.id+1, min(2*l.active.size, l.opts.MaxSegment)
	}
	return id, size, l.segments[id]
}

// add makes a new segment's name durable, and then the segment known.
func (l *Log) add(s *segment) error {
	if err := l.fs.SyncDir(logDir); err != nil {
		return l.poison(final(errors.Join(err, s.file.Close())))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments[s.id] = s
	return nil
}

// obsolete needs l.mu.
func (l *Log) obsolete(s *segment) bool {
	return s.id < l.syncedIn && s.highest <= l.syncedBase
}

// NeedsMaintenance reports whether Maintain has work. Only a write turns it true.
func (l *Log) NeedsMaintenance() bool {
	_, size, next := l.following()
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		if l.obsolete(s) {
			return l.err == nil
		}
	}
	return next == nil && l.err == nil && (l.largestFree >= size || l.blank < l.blankDue(size))
}

// Maintain drops the segments that hold no entry any more, and works on the next one: syncing
// blocks that were written before takes half as long. Call it in the background. The log works
// without it, more slowly, and also after it has failed, unless Err says otherwise.
func (l *Log) Maintain() error {
	l.maintaining.Lock()
	defer l.maintaining.Unlock()
	if err := l.Err(); err != nil {
		return err
	}
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.largestFree = 0
		for _, f := range l.free {
			l.largestFree = max(l.largestFree, f.size)
		}
	}()
	if err := l.dropObsolete(); err != nil {
		return err
	}
	_, size, next := l.following()
	if next != nil {
		return nil
	}
	if err := l.dropShared(size); err != nil {
		return err
	}
	if l.reusableAt(size) < 0 {
		if whole, err := l.extendBlank(size); !whole {
			return err
		}
	}
	return l.recycle()
}

// reusableAt returns the place in free of a segment of at least this size, or -1. The few small ones
// from a log's start just stay: freeing their blocks would stall the disk.
func (l *Log) reusableAt(size int64) int {
	return slices.IndexFunc(l.free, func(f freeSegment) bool { return f.size >= size })
}

// dropShared removes free segments until the next one to be used has no other hard link. A write to
// a shared one would have to wait for a copy of it: see disk.CopyOnWrite.
func (l *Log) dropShared(size int64) error {
	for i := l.reusableAt(size); i >= 0; i = l.reusableAt(size) {
		name := l.free[i].name
		if file, err := l.fs.Open(name); err == nil {
			shared := disk.Shared(file)
			if err := file.Close(); err != nil || !shared {
				return err
			}
		}
		l.free = slices.Delete(l.free, i, i+1)
		if err := l.fs.Remove(name); err != nil {
			return err
		}
	}
	return nil
}

// recycle makes a free segment the next one, unless a write has just had to make its own.
func (l *Log) recycle() error {
	l.naming.Lock()
	defer l.naming.Unlock()
	id, size, next := l.following()
	i := l.reusableAt(size)
	if next != nil || i < 0 {
		return nil
	}
	free := l.free[i]
	l.free = slices.Delete(l.free, i, i+1)
	if err := l.fs.Rename(free.name, segmentName(id)); err != nil {
		return err
	}
	file, err := l.fs.Open(segmentName(id))
	if err != nil {
		return err
	}
	return l.add(&segment{id: id, file: file, size: free.size})
}

// ReleaseSpace gives the disk back all but the largest few of the dropped segments. It suits a full disk only.
func (l *Log) ReleaseSpace() error {
	l.cramped.Store(true)
	l.maintaining.Lock()
	defer l.maintaining.Unlock()
	if err := l.Err(); err != nil {
		return err
	}
	err := l.dropObsolete()
	slices.SortStableFunc(l.free, func(a, b freeSegment) int { return cmp.Compare(b.size, a.size) })
	_, size, _ := l.following()
	needless := func() bool { return len(l.free) > freeWhenFull || l.free[len(l.free)-1].size < size } // a short one is never used again
	for ; len(l.free) > 0 && needless() && err == nil; l.free = l.free[:len(l.free)-1] {
		err = l.fs.Remove(l.free[len(l.free)-1].name)
	}
	return err
}

// GiveBack follows ReleaseSpace. It removes the dropped segments that were kept, if that frees the bytes which the disk lacks.
// The log can then go on in free space, and they would be all that keeps the disk full.
func (l *Log) GiveBack(lacking int64) error {
	l.maintaining.Lock()
	defer l.maintaining.Unlock()
	keep := len(l.free)
	for ; keep > 0 && lacking > 0; keep-- {
		lacking -= l.free[keep-1].size
	}
	err := l.Err()
	for ; lacking <= 0 && len(l.free) > keep && err == nil; l.free = l.free[:len(l.free)-1] {
		err = l.fs.Remove(l.free[len(l.free)-1].name)
	}
	return err
}

func (l *Log) dropObsolete() (err error) {
	var dropped []*segment
	l.mu.Lock()
	for id, s := range l.segments {
		if l.obsolete(s) {
			dropped = append(dropped, s)
			delete(l.segments, id)
		}
	}
	l.mu.Unlock()
	slices.SortFunc(dropped, func(a, b *segment) int { return cmp.Compare(a.id, b.id) })
	for _, s := range dropped {
		err = errors.Join(err, l.drop(s))
	}
	return err
}

func (l *Log) drop(s *segment) error {
	size, err := s.file.Size()
	if err = errors.Join(err, s.file.Close()); err != nil {
		return err
	}
	// A segment that was never prepared is shorter than planned, and one that has outgrown its plan would only hold on to the rest.
	free := freeSegment{fmt.Sprintf(freeFormat, s.id), min(size, l.opts.MaxSegment)}
	shorter := slices.IndexFunc(l.free, func(f freeSegment) bool { return f.size < free.size })
	if s.tainted || size > 2*l.opts.MaxSegment || len(l.free) >= maxFree && shorter < 0 {
		return l.fs.Remove(segmentName(s.id))
	}
	if len(l.free) >= maxFree { // short ones are never used, and would otherwise come to fill the list
		name := l.free[shorter].name
		l.free = slices.Delete(l.free, shorter, shorter+1)
		if err := l.fs.Remove(name); err != nil {
			return err
		}
	}
	if err := l.fs.Rename(segmentName(s.id), free.name); err != nil {
		return err
	}
	l.free = append(l.free, free)
	return nil
}
