package nodesim

import (
	"time"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// logTerms is what one disk's log holds: the term of each entry from base on, and how far they are committed.
type logTerms struct {
	base, commit uint64
	terms        []uint64
}

// termsOn changes the disk, so it needs a copy. It returns an empty log if that cannot be read.
func termsOn(copied *disk.Mem) logTerms {
	log, err := wal.Open(copied, wal.Options{})
	if err != nil {
		return logTerms{terms: []uint64{0}}
	}
	defer log.Close()
	l := logTerms{base: log.First() - 1, commit: max(log.State().Commit, log.First()-1)}
	for last, _ := log.Last(); l.base+uint64(len(l.terms)) <= last; {
		term, _ := log.Term(l.base + uint64(len(l.terms)))
		l.terms = append(l.terms, term)
	}
	return l
}

func (l logTerms) last() uint64 { return l.base + uint64(len(l.terms)) - 1 }

// term returns zero for an index outside the log.
func (l logTerms) term(index uint64) uint64 {
	if index < l.base || index > l.last() {
		return 0
	}
	return l.terms[index-l.base]
}

// keptBy returns how far a later log is known to have committed this one's entries, and whether that can grow no more.
func (l logTerms) keptBy(later logTerms) (kept uint64, final bool) {
	lastTerm := l.term(l.last())
	if later.base > l.last() && later.term(later.base) == lastTerm {
		return l.last(), true
	}
	for index := max(l.base, later.base); index <= min(l.last(), later.commit) && l.term(index) == later.term(index); index++ {
		kept = index
	}
	return kept, later.commit >= l.last() || later.term(later.commit) > lastTerm
}

// followCopies finds out how much of the freshest copied log the running cluster commits, and so does not overwrite.
func (w *world) followCopies(old *oldLogs) {
	freshest := logTerms{terms: []uint64{0}}
	for _, copied := range old.disks {
		l := termsOn(copied.Clone())
		if theirs, best := l.term(l.last()), freshest.term(freshest.last()); theirs > best || theirs == best && l.last() > freshest.last() {
			freshest = l
		}
	}
	for done := false; !done; w.sleep(200 * time.Millisecond) {
		var disks []*disk.Mem
		w.locked(func() {
			old.kept, done = max(old.kept, freshest.commit), w.historyChanged
			for _, n := range w.cluster.servers() {
				if !done && !n.isHarmed() {
					disks = append(disks, n.data.Clone())
				}
			}
		})
		for _, copied := range disks {
			kept, final := freshest.keptBy(termsOn(copied))
			w.locked(func() { old.kept = max(old.kept, kept) })
			done = done || final
		}
	}
	w.locked(func() {
		w.notef("the copied logs end at entry %d, and the cluster keeps them through %d", freshest.last(), old.kept)
	})
}
