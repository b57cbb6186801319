package storage

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A node keeps its ledger only in memory, and gets it from the leader. If it starts while nobody leads, it may borrow one
// from any server, so that stale reads work. That server's history may have been given up by a vouch. So the node keeps on
// its disk which log it last followed, and borrows only from a server that has that log.

// followedFile has a followedLog. It is written from version 4 on.
const followedFile = "followed"

// followedLog is a log index, and the sum of the log's lineage there, which is never 0.
type followedLog struct {
	Index uint64
	Sum   uint32
}

// follower remembers the log of a set's latest leader.
type follower struct {
	log     atomic.Pointer[followedLog] // nil if none is known
	changed wake.Bell
}

const followedFormat = "%d %d %x\n"

func (l followedLog) text() []byte {
	return fmt.Appendf(nil, followedFormat, l.Index, l.Sum, ^l.Index+uint64(l.Sum))
}

// open takes a file that is missing or damaged for none.
func (f *follower) open(fs disk.FS) {
	f.changed = wake.NewBell()
	text, _ := disk.ReadFile(fs, followedFile)
	var l followedLog
	if _, err := fmt.Sscanf(string(text), followedFormat, &l.Index, &l.Sum, new(uint64)); err == nil && bytes.Equal(text, l.text()) && l.Sum != 0 {
		f.log.Store(&l)
	}
}

// follow takes note of a leader's update. It needs the set's lock.
func (f *follower) follow(u *pb.LedgerUpdate) {
	switch last := f.log.Load(); {
	case last == nil && u.GetLineage() == 0, last != nil && last.Sum == u.GetLineage():
		return
	case u.GetLineage() == 0:
		f.log.Store(nil)
	default:
		f.log.Store(&followedLog{u.GetThrough(), u.GetLineage()})
	}
	f.changed.Ring()
}

// keepFollowed removes the file before it writes the next, so that a full disk cannot leave an outdated one.
func (s *set) keepFollowed() {
	save := func() error {
		if s.fs.Remove(followedFile) == nil {
			if err := s.fs.SyncDir("."); err != nil {
				return err
			}
		}
		l := s.follower.log.Load()
		if l == nil {
			return nil
		}
		return disk.Replace(s.fs, followedFile, func(w io.Writer) error {
			_, err := w.Write(l.text())
			return err
		})
	}
	for s.follower.changed.Wait(s.ctx) {
		for save() != nil && clock.Sleep(s.ctx, s.cfg.Clock, time.Second) == nil {
			continue
		}
	}
}

// loanWanted returns nil unless the node would borrow a ledger. It needs s.mu.
func (s *set) loanWanted() *pb.LedgerLoan {
	l := s.follower.log.Load()
	if l == nil || s.state != nil && !s.borrowed {
		return nil
	}
	return &pb.LedgerLoan{Index: l.Index, Lineage: l.Sum, Known: s.chain.Known}
}

// mayBorrow reports whether a lent update is of the log that the node has followed, and only adds to what it has. It needs s.mu.
func (s *set) mayBorrow(u *pb.LedgerUpdate) bool {
	want, loan := s.loanWanted(), u.GetLoan()
	return want != nil && want.GetIndex() == loan.GetIndex() && want.GetLineage() == loan.GetLineage() &&
		u.GetState() != nil && u.GetAfter() == u.GetState().GetSealed() && !s.contradicts(u)
}
