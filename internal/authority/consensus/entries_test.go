package consensus

import (
	"bytes"
	"testing"
	"time"
)

// needFromNow has every server's application want the entries that follow, and returns the first.
func (w *world) needFromNow() uint64 {
	w.snapshotEvery = 100
	for _, s := range w.all() {
		s.firstNeeded = w.committed + 1
	}
	return w.committed + 1
}

func (s *server) mustHave(index uint64) {
	s.w.t.Helper()
	if data, err := s.disk.log.Read(index, nil); err != nil || !bytes.Contains(data, entryLabel(index)) {
		s.w.t.Fatalf("server %d has %q as entry %d: %v", s.id, data, index, err)
	}
}

func TestNeededEntriesOutlastSnapshots(t *testing.T) {
	w := newWorld(t, 3, 1)
	first := w.needFromNow()
	w.run(3 * time.Second)
	for _, s := range w.all() {
		s.core.snapshot.short, s.core.snapshot.unwanted = true, w.committed
	}
	w.run(time.Second)
	for _, s := range w.all() {
		s.mustHave(first)
		s.firstNeeded = 0
	}
	w.run(time.Second)
	for _, s := range w.all() {
		if s.disk.log.Has(first) {
			t.Errorf("server %d keeps an entry that nobody needs", s.id)
		}
	}
}

func TestNeededEntryBehindTheSnapshotIsRepaired(t *testing.T) {
	w := newWorld(t, 3, 2)
	first, s := w.needFromNow(), w.followers()[0]
	w.run(time.Second)
	s.kill()
	s.damageEntry(first + 50)
	s.start()
	w.settle()
	s.mustHave(first)
	s.mustHave(first + 50)
}

// The state does not depend on the entry, so the cluster goes on, and an operator can give up its events.
func TestLoneServerLeadsWithDamageBehindItsSnapshot(t *testing.T) {
	w := newWorld(t, 1, 3)
	first, s := w.needFromNow(), w.leader()
	w.run(time.Second)
	s.kill()
	s.damageEntry(first + 50)
	s.start()
	before := w.committed
	w.until("it commits again", func() bool { return w.committed > before+500 })
	s.mustHave(first)
	s.firstNeeded = 0
	w.settle()
}

// A follower begins to fetch a snapshot, and then gets the entries from a leader that still has them.
func TestLateSnapshotDropsNoEntry(t *testing.T) { fetchLate(t, false) }

// The entries that are sound may be all that makes a majority for their events.
func TestLateSnapshotDropsNoEntryOfADamagedLog(t *testing.T) { fetchLate(t, true) }

func fetchLate(t *testing.T, damaged bool) {
	w := newWorld(t, 3, 4)
	s := w.followers()[0]
	first := w.needFromNow()
	s.core.snapshot.startFetch(s.core, w.leader().id, 0)
	s.advance()
	job := s.fetch
	s.fetch = nil
	w.run(200 * ms)
	acknowledged := s.applied
	s.cut = true
	w.run(200 * ms)
	if damaged {
		s.damageEntry(first + 10)
		if _, err := s.disk.log.Read(first+10, nil); err == nil {
			t.Fatal("the entry is not damaged")
		}
		s.core.Damaged(s.disk.Damage())
	}
	var file bytes.Buffer
	w.must(w.leader().disk.sendSnapshot(&file, acknowledged+50))
	w.must(s.disk.ReceiveSnapshot(job, &file))
	s.core.Fetched(job, nil)
	w.run(50 * ms)
	s.mustHave(acknowledged)
	s.cut = false
	w.settle()
}
