package wal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"syscall"
)

// Save makes the state and the entries durable, with one write and one sync. Each entry becomes the
// last of the log: one whose index is already there replaces that entry and all after it.
//
// After an error that matches syscall.ENOSPC the log is as before, and any call may follow. A crash
// may still bring the failed write to light. Any other error of the disk stops all writes for good.
func (l *Log) Save(state State, entries []Entry) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	s := l.summary()
	s.state = state
	for _, e := range entries {
		if e.Index <= s.terms.base || e.Index > s.terms.last+1 {
			return fmt.Errorf("wal: entry %d does not fit a log of the entries %d to %d", e.Index, s.terms.base+1, s.terms.last)
		}
		s.terms = s.terms.with(e.Index, e.Term)
	}
	err := l.commit(s, entries, func(p place) {
		for _, e := range entries {
			p = p.next(e.Type, len(e.Data))
			if e.Index > l.terms.base { // Compact may have run during the sync
				l.places = append(l.places[:e.Index-l.terms.base-1], p)
				l.terms = l.terms.with(e.Index, e.Term)
			}
		}
	})
	// Segments are freed only once a write has recorded their compaction. That alone may fit where these entries do not.
	if errors.Is(err, syscall.ENOSPC) && l.freesSegment(s.terms.base) {
		return cmp.Or(l.commit(l.summary(), nil, func(place) {}), err)
	}
	return err
}

// freesSegment reports whether recording a base would make another segment obsolete.
func (l *Log) freesSegment(base uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		if l.active != nil && s.id < l.active.id && s.highest <= base && !l.obsolete(s) {
			return true
		}
	}
	return false
}

// Reset drops all entries, and lets the log go on after a snapshot that is already installed.
func (l *Log) Reset(state State, index, term uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	s := summary{state: state, terms: startingAfter(index, term)}
	return l.commit(s, nil, func(place) {
		l.terms, l.places = s.terms, nil
		for _, seg := range l.segments {
			seg.highest = 0
		}
	})
}

// Repair writes again those of the entries that are damaged. It ignores the others, and any whose
// term is not the one that the log has for that index.
func (l *Log) Repair(entries []Entry) error {
	return l.writeAgain(entries, func(p place) bool { return p.missing })
}

// writeAgain gives new places to those of the entries that the log holds at a place that matches.
func (l *Log) writeAgain(entries []Entry, match func(place) bool) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	var wanted []Entry
	l.mu.RLock()
	for _, e := range entries {
		if l.terms.holds(e.Index, e.Term) && match(*l.placeOf(e.Index)) {
			wanted = append(wanted, e)
		}
	}
	l.mu.RUnlock()
	if len(wanted) == 0 {
		return nil
	}
	return l.commit(l.summary(), wanted, func(p place) {
		for _, e := range wanted {
			if p = p.next(e.Type, len(e.Data)); e.Index > l.terms.base {
				*l.placeOf(e.Index) = p
			}
		}
	})
}

// Compact drops the entries through an index, which must be committed and in the snapshot. It does
// no I/O: the next write records it, and Maintain then frees the segments.
func (l *Log) Compact(through uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if through = min(through, l.terms.last); through > l.terms.base {
		l.places, l.terms = l.places[through-l.terms.base:], l.terms.after(through)
	}
}

func (l *Log) summary() summary {
	l.mu.RLock()
	defer l.mu.RUnlock()
	s := summary{state: l.state, terms: l.terms}
	s.state.Run = cmp.Or(l.run, s.state.Run)
	return s
}

// commit is write, in a new segment if this one is full.
func (l *Log) commit(s summary, entries []Entry, publish func(place)) error {
	if err := l.Err(); err != nil {
		return err
	}
	l.header = appendHeader(l.header[:0], s, entries)
	count := sectorsOfWrite(l.header, entries)
	if len(l.header) >= maxHeader/2 || count > maxSectors {
		return fmt.Errorf("wal: %d entries in %d sectors are too much for one write", len(entries), count)
	}
	seal := 2 * sectorsFor(len(l.header))
	if l.active == nil || l.tail > 0 && sectorOffset(l.tail+count+seal) > l.active.size {
		// With no block or no inode for another segment, this one takes the write after all, as far as its format allows.
		if err := l.roll(false); err != nil && (!errors.Is(err, syscall.ENOSPC) || l.active == nil || l.tail+count+seal > maxSectors) {
			return err
		}
	}
	err := l.write(s, entries, publish)
	if !errors.Is(err, syscall.ENOSPC) || l.tail == 0 {
		return err
	}
	// This segment was never prepared, and cannot grow. The next one may have its blocks already, or get those of this one.
	if _, _, next := l.following(); next == nil && !l.activeIsSpent() {
		return err
	} else if err := l.roll(true); err != nil {
		return err
	}
	return l.write(s, entries, publish)
}

// activeIsSpent reports whether the active segment has entries and all are compacted, so that leaving it would free it.
func (l *Log) activeIsSpent() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.active.highest > 0 && l.active.highest <= l.terms.base
}

// takeRoom gives the next segment the blocks for a write with no entries. On a full disk they come from the end of a spent one.
func (l *Log) takeRoom(next *segment, s summary) error {
	sectors := sectorsOfWrite(appendHeader(nil, s, nil), nil)
	room := make([]byte, sectorOffset(sectors))
	_, err := next.file.WriteAt(room, 0)
	if errors.Is(err, syscall.ENOSPC) && l.activeIsSpent() && l.active.file.Truncate(sectorOffset(l.tail+sectors)) == nil {
		_, err = next.file.WriteAt(room, 0)
	}
	return err
}

// roll moves on to the next segment. It first says so in the old one, so that the loss of the
// newest segment does not pass for a log that ends early. After a failed write it frees the blocks which that took, since they
// may be all the room that there is.
func (l *Log) roll(afterFailure bool) error {
	l.naming.Lock()
	defer l.naming.Unlock()
	id, size, next := l.following()
	if next == nil { // Maintain is behind: growing a file is slower, but better than waiting
		file, err := l.fs.Create(segmentName(id))
		if err != nil {
			return err
		}
		next = &segment{id: id, file: file, size: size}
		if err := l.add(next); err != nil {
			return err
		}
	}
	if l.active != nil {
		s := l.summary()
		s.sealed = true
		if l.cramped.Load() { // the room for a write with no entries must come along
			if err := l.takeRoom(next, s); errors.Is(err, syscall.ENOSPC) {
				return fmt.Errorf("wal: free some space on the disk: %w", err)
			}
		}
		if err := l.write(s, nil, func(place) {}); err != nil {
			return err
		} else if afterFailure {
			_ = l.active.file.Truncate(sectorOffset(l.tail)) // or else they stay taken
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.active, l.tail, l.used = next, 0, 0
	return nil
}

// shrinkBuffer gives up the room that a backlog needed, once it is long past.
func (l *Log) shrinkBuffer() {
	const alwaysKept, longPast = 4 << 20, 1000 // bytes, and writes
	if l.smallWrites++; cap(l.buffer) <= alwaysKept || len(l.buffer) > cap(l.buffer)/8 {
		l.smallWrites = 0
	} else if l.smallWrites == longPast {
		l.buffer = nil
	}
}

// write writes and syncs at the tail. It then calls publish, under the lock, with an empty place
// just before the first entry.
func (l *Log) write(s summary, entries []Entry, publish func(place)) error {
	l.attempt++
	s.previous = l.writes
	l.header = appendHeader(l.header[:0], s, entries)
	t := trailer{
		number: l.attempt, segment: l.active.id, start: l.tail, count: sectorsOfWrite(l.header, entries),
		header: uint32(len(l.header)), version: formatVersion, digest: crc32.Checksum(l.header, castagnoli),
	}
	l.buffer = encodeWrite(l.buffer, t, l.header, entries)
	if len(entries) > 0 && l.cramped.Load() {
		// Zeros take the room for the writes that record a compaction and end the segment, and a block to begin the next.
		const block = 4 << 10
		l.buffer = append(l.buffer, make([]byte, 2*sectorOffset(sectorsOfWrite(l.header, nil))+block)...)
	}
	if _, err := l.active.file.WriteAt(l.buffer, sectorOffset(l.tail)); errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("wal: free some space on the disk: %w", err)
	} else if err != nil {
		return l.poison(err)
	}
	if err := l.active.file.Sync(); err != nil {
		return l.poison(fmt.Errorf("a sync failed: %w", final(err)))
	}
	l.tail += t.count
	l.shrinkBuffer()

	l.mu.Lock()
	defer l.mu.Unlock()
	l.state, l.writes, l.syncedBase, l.used = s.state, t.number, s.terms.base, sectorOffset(l.tail)
	l.syncedIn = t.segment
	l.usualWrite += (len(l.buffer) - l.usualWrite) / 64
	for _, e := range entries {
		l.active.highest = max(l.active.highest, e.Index)
	}
	publish(t.beforeEntries())
	return nil
}

// final keeps the failure of a sync from matching ENOSPC, which callers take as a reason to retry.
func final(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return errors.New(err.Error())
	}
	return err
}
