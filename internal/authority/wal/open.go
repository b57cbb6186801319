package wal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// maxEntries bounds the index that Open builds, whatever a summary claims.
const maxEntries = 1 << 28

// Open reads and verifies the log and the snapshot in a folder, which may be empty. It leaves out a
// torn last write. Damage is not an error here: see Damage and State.Lost. A failed read is one, if it hides
// part of a log that has no other copy.
func Open(fs disk.FS, opts Options) (*Log, error) {
	opts.MaxSegment = min(cmp.Or(opts.MaxSegment, 64<<20), maxSectors*sectorSize)
	opts.MinSegment = min(cmp.Or(opts.MinSegment, 1<<20), opts.MaxSegment)
	l := &Log{fs: fs, drafts: disk.NewDrafts(fs, SnapshotDir), opts: opts, terms: startingAfter(0, 0), segments: map[uint32]*segment{},
		unread: map[uint64]unreadEntry{}}
	if err := l.recover(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// survey makes a folder, removes its unfinished files and returns the paths of the others. The last
// process may have died before it synced what it did there.
func (l *Log) survey(dir string) ([]string, error) {
	if err := l.fs.MkdirAll(dir); err != nil {
		return nil, err
	}
	names, err := l.fs.List(dir)
	var paths []string
	for _, name := range names {
		if strings.HasSuffix(name, ".tmp") {
			err = errors.Join(err, l.fs.Remove(path.Join(dir, name)))
		} else {
			paths = append(paths, path.Join(dir, name))
		}
	}
	return paths, errors.Join(err, l.fs.SyncDir(dir), l.fs.SyncDir("."))
}

func (l *Log) recover() error {
	sc, err := l.scanSegments()
	if err != nil {
		return err
	}
	receipt, err := readReceipt(l.fs)
	if err != nil {
		return err
	}
	head, s, lost, err := sc.head(l.opts.Witness, receipt)
	if err != nil {
		return err
	}
	if s.terms.last-s.terms.base > maxEntries {
		return errHeader
	}
	l.state, l.terms, l.syncedBase, l.writes = s.state, s.terms, s.terms.base, head.number
	l.attempt, l.syncedIn = max(sc.newest.number, receipt.Writes), head.segment
	for _, w := range sc.partial {
		l.attempt = max(l.attempt, w.number)
	}
	l.attempt += uint64(sc.unread) // each may hold a write, which must not pass for the newest once it can be read
	l.index(sc)

	// Where would the next write have gone, and is something unreadable there?
	next := at(head.segment, head.start+head.count)
	if s.sealed || head.number == 0 {
		next = at(head.segment+1, 0)
	}
	lost = lost || receipt.Writes > head.number || sc.garbled[next] || s.sealed && l.segments[next.segment] == nil
	if l.active = cmp.Or(l.segments[next.segment], l.segments[head.segment]); l.active == nil && len(l.segments) > 0 {
		l.active, lost = l.segments[slices.Max(slices.Collect(maps.Keys(l.segments)))], true
	}
	alone := receipt.Writes > 0 && (receipt.Run == s.state.Run || receipt.Writes > head.number)
	if alone && sc.unread > 0 && (lost || l.damaged) {
		return errUnreadable
	}
	if l.active != nil {
		l.tail = sc.ends[l.active.id]
	}
	if head.number == 0 {
		// Segment ids may start again, and the old sectors of a free segment would then pass for new.
		for ; len(l.free) > 0; l.free = l.free[1:] {
			if err := l.fs.Remove(l.free[0].name); err != nil {
				return err
			}
		}
	}
	if err := l.resync(head); err != nil {
		return err
	}
	if err := l.findSnapshot(); err != nil {
		return err
	}
	l.followSnapshot()
	if lost || head.number == 0 && l.snapshot.Index > 0 {
		return l.recordLoss()
	}
	return nil
}

func (l *Log) scanSegments() (*scanner, error) {
	names, err := l.survey(logDir)
	if err != nil {
		return nil, err
	}
	sc := &scanner{ends: map[uint32]uint32{}, garbled: map[place]bool{}}
	var previous uint32
	for _, name := range names {
		var id uint32
		if _, err := fmt.Sscanf(name, logDir+"/%x.", &id); err != nil || name != segmentName(id) && name != fmt.Sprintf(freeFormat, id) {
			continue
		}
		file, err := l.fs.Open(name)
		if err != nil {
			return nil, err
		}
		size, err := file.Size()
		if err != nil || name != segmentName(id) {
			if err = errors.Join(err, file.Close()); err != nil {
				return nil, err
			}
			l.free = append(l.free, freeSegment{name, min(size, l.opts.MaxSegment)})
			continue
		}
		s := &segment{id: id, file: file, size: size}
		l.segments[id] = s
		if id != previous+1 {
			sc.gaps = append(sc.gaps, at(id-1, 0))
		}
		if err := sc.scan(s); err != nil {
			return nil, err
		}
		previous, s.size = id, min(max(size, l.opts.MinSegment), l.opts.MaxSegment)
	}
	return sc, nil
}

// head returns the last write that may have been synced, and its summary. It reports lost if a
// later one was, or may have been, synced as well, and has no readable header.
//
// A write counts as torn only if it has holes and nothing says that it was synced. Wrongly taking
// a write for synced costs a repair; the opposite would forget a vote or an acknowledged entry.
func (sc *scanner) head(known ...Mark) (head foundWrite, s summary, lost bool, err error) {
	candidates := append(slices.Clone(sc.partial), sc.newest)
	slices.SortFunc(candidates, func(a, b foundWrite) int { return cmp.Compare(b.number, a.number) })
	var synced uint64 // by the word of a later write
	for _, w := range candidates {
		if w.summary == nil {
			lost = lost || w.number > 0 && !w.holes
			continue
		}
		if s, err = parseSummary(w.summary); err != nil {
			return w, s, false, fmt.Errorf("%s at offset %d: %w", segmentName(w.segment), sectorOffset(w.start), err)
		}
		if !w.holes || w.number == synced || slices.Contains(known, Mark{s.state.Run, w.number}) {
			return w, s, lost || synced > w.number, nil
		}
		synced = max(synced, s.previous)
	}
	return foundWrite{}, summary{terms: startingAfter(0, 0)}, lost || synced > 0, nil
}

// index finds a place for every entry that the summary names.
func (l *Log) index(sc *scanner) {
	l.places = make([]place, l.terms.last-l.terms.base)
	for _, e := range sc.entries {
		if !l.terms.holds(e.index, e.term) {
			continue
		}
		if p := l.placeOf(e.index); *p == (place{}) || p.missing || !e.place.missing {
			*p = e.place
		}
	}
	// An entry that left no trace is blamed on the last gap before the next entry that did.
	blame := at(1, 0)
	if len(sc.gaps) > 0 {
		blame = sc.gaps[len(sc.gaps)-1]
	}
	for i, p := range slices.Backward(l.places) {
		if p == (place{}) {
			l.places[i], l.damaged = blame, true
			continue
		}
		s := l.segments[p.segment]
		s.highest, l.damaged = max(s.highest, l.terms.base+1+uint64(i)), l.damaged || p.missing
		if i > 0 && l.places[i-1] == (place{}) {
			n, _ := slices.BinarySearchFunc(sc.gaps, p, func(a, b place) int {
				return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.offset, b.offset))
			})
			if blame = at(p.segment, 0); n > 0 {
				blame = sc.gaps[n-1]
			}
		}
	}
}

// resync makes sure that what Open has read is on the disk and not only in the kernel's cache. A
// sync is not enough: if the last process died of a failed one, the kernel takes the pages for
// clean. So the last write, the only one that can be affected, is written again. Only its
// intact sectors are, since the disk may still hold one that it has failed to read.
func (l *Log) resync(head foundWrite) error {
	if head.number == 0 {
		return nil
	}
	file := l.segments[head.segment].file
	data := make([]byte, sectorOffset(head.count))
	if _, err := readSectors(file, data, head.start); err != nil {
		return err
	}
	for from, to := uint32(0), uint32(0); to <= head.count; to++ {
		if to < head.count && intact(data[sectorOffset(to):], head.start+to) {
			continue
		}
		if from < to {
			_, err := file.WriteAt(data[sectorOffset(from):sectorOffset(to)], sectorOffset(head.start+from))
			if err != nil && !errors.Is(err, syscall.ENOSPC) {
				return err
			}
		}
		from = to + 1
	}
	return file.Sync()
}

// followSnapshot finishes a Reset that a crash cut off, and notices a snapshot that is missing.
func (l *Log) followSnapshot() {
	snap := l.snapshot
	if snap.Index < l.terms.base {
		l.snapshotDamage = &Damage{File: SnapshotDir, First: 1, Last: l.terms.base, Snapshot: true}
		return
	}
	if snap.Index > l.terms.last || l.terms.of(snap.Index) != snap.Term {
		l.terms, l.places = startingAfter(snap.Index, snap.Term), nil
	}
	l.state.Commit = max(l.state.Commit, snap.Index)
	if l.state.Term < snap.Term {
		l.state.Term, l.state.Vote = snap.Term, 0
	}
}

// recordLoss writes State.Lost down before anything can cover the signs of it.
func (l *Log) recordLoss() error {
	if l.state.Lost {
		return nil
	}
	l.state.Lost = true
	if l.active == nil {
		return l.commit(l.summary(), nil, func(place) {})
	}
	return l.write(l.summary(), nil, func(place) {})
}
