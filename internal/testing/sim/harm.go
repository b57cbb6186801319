package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wal"
)

// harm marks a server whose disk may lack something that it acknowledged. No system survives the
// loss of every copy, so only a minority is harmed at a time.
type harm struct {
	// through is the last entry that any log held when the server next started, and 0 before.
	through uint64
}

// robbery is the removal of a file during one life of a server.
type robbery struct {
	life int
	file string
}

func (h *harm) started(w *world) {
	if h == nil || h.through != 0 {
		return
	}
	h.through = w.ledger.last()
	for _, s := range w.servers {
		if s.up {
			h.through = max(h.through, s.core.Status().Last)
		}
	}
}

// mayHarm reports whether s can be harmed now, and if so marks it.
func (w *world) mayHarm(s *server) bool {
	others := 0
	for _, o := range w.servers {
		if h := o.harm; h != nil && h.through != 0 && o.up && o.view.Sure && o.applied > h.through && len(o.jobs.Damage()) == 0 && o.isWholeThrough(w.ledger.last()) {
			o.harm = nil
		}
		if o != s && o.harm != nil {
			others++
		}
	}
	if others >= w.setup.servers/2 {
		return false
	}
	s.harm = &harm{}
	return true
}

// isWholeThrough reports whether the server's storage node counts, and has all events through an index.
func (s *server) isWholeThrough(index uint64) bool {
	l := s.w.ledger
	return l.reference.Incarnation(s.id) == s.node.incarnation && s.events.runs.Reach(foundingIndex) >= l.set.GetSealed() &&
		!slices.ContainsFunc(l.verdicts, func(v *pb.Verdict) bool { return v.GetIndex() <= index && !s.events.has(v) })
}

func (s *server) wipe() { s.disk, s.events = s.w.newDisk(), newEvents() }

func (s *server) rollBack() {
	i := s.w.rand.IntN(len(s.backups))
	s.disk, s.events = s.backups[i].Clone(), s.oldEvents[i].clone()
}

// backUp copies the disk as it is, perhaps in the middle of a write.
func (s *server) backUp() {
	backup := s.disk.Clone()
	backup.Crash()
	s.backups, s.oldEvents = append(s.backups, backup), append(s.oldEvents, s.events.clone())
}

// damage changes or removes a part of one file.
func (s *server) damage() {
	w, files := s.w, s.disk.Files()
	if len(files) == 0 {
		return
	}
	name := pick(w, files...)
	f, err := s.disk.Open(name)
	w.check(err, "damaging a disk")
	size, err := f.Size()
	w.check(err, "damaging a disk")
	offset := w.rand.Int64N(size + 1)
	how := w.rand.IntN(6)
	w.tracef("%v: damage of kind %d to %s at %d of %d bytes", s, how, name, offset, size)
	switch how {
	case 0:
		s.robbed, err = append(s.robbed, robbery{s.life, name}), s.disk.Remove(name)
	case 1:
		err = f.Truncate(offset)
	case 2:
		_, err = f.WriteAt(make([]byte, min(size-offset, 8*disk.SectorSize)), offset/disk.SectorSize*disk.SectorSize)
	default:
		err = s.disk.Corrupt(name, offset, pick(w, 1, 600, 5000))
	}
	if err = errors.Join(err, f.Close()); !errors.Is(err, disk.ErrStopped) {
		w.check(err, "damaging a disk")
	}
}

// logAfterPowerCut opens a copy of the disk.
func (s *server) logAfterPowerCut() *wal.Log {
	after := s.disk.Clone()
	after.Crash()
	log, err := wal.Open(after, wal.Options{})
	s.w.check(err, "opening a copy of a log")
	return log
}

// wouldKeep reports whether the server would have an entry after a power cut now.
func (s *server) wouldKeep(id entryID) bool {
	log := s.logAfterPowerCut()
	if id.index <= log.Snapshot().Index {
		return true
	}
	entries, err := log.Entries(id.index, id.index+1, 0)
	return err == nil && entries[0].Term == id.term
}

// crash ends the process, most often in the middle of its next jobs on the disk.
func (s *server) crash(end func(), then func()) {
	w := s.w
	doom := func() {
		end()
		then()
	}
	if !s.up || s.doom != nil || w.chance(0.3) {
		doom()
		return
	}
	s.doom = doom
	s.disk.StopAfter(1 + w.rand.IntN(6))
	life := s.life
	w.after(200*time.Millisecond, func() {
		if s.life == life {
			doom()
		}
	})
}
