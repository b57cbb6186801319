package wal

import (
	"errors"
	"fmt"
	"slices"
)

// With no dropped segment at hand, the next one is made of zeros. Written all at once, they would
// keep the disk from the log's syncs. So they are written in steps, a little ahead of the log.
const (
	blankName = logDir + "/blank.tmp"
	blankStep = 256 << 10
	blankLead = 1 << 20
	// Zeros spare each sync the file's metadata, and double the bytes. Once writes are this large that
	// costs more than it saves, and a blank is left as a hole. That is read instead, so that the log's writes
	// need not wait for new pages of the cache, which on a virtual machine can take longer than a sync.
	largeWrite = 96 << 10
)

var zeros [blankStep]byte

// blankDue returns how much of a blank of this size should be written by now. It is whole once
// the active segment is two thirds full. It needs l.mu.
func (l *Log) blankDue(size int64) int64 {
	var ahead int64
	if l.active != nil {
		ahead = l.used * 3 / 2 * size / max(l.active.size, 1)
	}
	return min(blankLead+ahead/blankStep*blankStep, size)
}

// extendBlank writes the zeros that are due. A whole blank becomes a free segment.
func (l *Log) extendBlank(size int64) (whole bool, err error) {
	l.mu.RLock()
	written, due, hole := l.blank, l.blankDue(size), l.usualWrite >= largeWrite
	l.mu.RUnlock()
	defer func() {
		if whole || err != nil {
			written = 0
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.blank = written
	}()

	open := l.fs.Open
	if written == 0 {
		open = l.fs.Create
	}
	file, err := open(blankName)
	if err != nil {
		return false, err
	}
	if hole {
		l.holeStep, err = slices.Grow(l.holeStep, blankStep), file.Truncate(max(due, written))
	}
	for written < due && err == nil {
		step := min(due-written, blankStep)
		if hole {
			_, _ = file.ReadAt(l.holeStep[:step], written) // it only saves time
		} else if _, err = file.WriteAt(zeros[:step], written); err == nil {
			err = file.WriteBack(written, step)
		}
		written += step
	}
	if err == nil && written >= size {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil && written >= size {
		free := freeSegment{fmt.Sprintf(freeFormat, 0), size}
		l.free = slices.DeleteFunc(l.free, func(old freeSegment) bool { return old.name == free.name })
		if err = l.fs.Rename(blankName, free.name); err == nil {
			l.free = append(l.free, free)
			return true, nil
		}
	}
	if err != nil {
		_ = l.fs.Remove(blankName) // or else the next Open does
	}
	return false, err
}
