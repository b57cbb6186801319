package storage

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A node keeps its ledger only in memory, and gets it from the leader. If it starts while nobody leads, it may borrow one
// from any server, so that stale reads work. That server's history may have been given up by a vouch. So the node keeps on
// its disk which log it last followed, and borrows only from a server that has that log, or a beginning of it.

// followedFile has the loan that the node would ask for, and a CRC-32 of that. It is written from version 4 on.
const followedFile = "followed"

// follower remembers the log of a set's latest leader.
type follower struct {
	log     atomic.Pointer[pb.LedgerLoan] // nil if none is known. Its lineage is never 0
	changed wake.Bell
}

// open takes a file that is missing or damaged for none.
func (f *follower) open(fs disk.FS) {
	f.changed = wake.NewBell()
	if l := new(pb.LedgerLoan); wire.ParseMessage(readChecked(fs, followedFile), l) == nil && l.GetLineage() != 0 {
		f.log.Store(l)
	}
}

// readChecked returns what replaceChecked has written, or nil if the file is missing or damaged.
func readChecked(fs disk.FS, name string) []byte {
	coded, _ := disk.ReadFile(fs, name)
	if size := len(coded) - crc32.Size; size > 0 && binary.LittleEndian.Uint32(coded[size:]) == crc32.ChecksumIEEE(coded[:size]) {
		return coded[:size]
	}
	return nil
}

func replaceChecked(fs disk.FS, name string, coded []byte) error {
	return disk.Replace(fs, name, func(w io.Writer) error {
		_, err := w.Write(binary.LittleEndian.AppendUint32(coded, crc32.ChecksumIEEE(coded)))
		return err
	})
}

// follow takes note of a leader's update. It needs the set's lock.
func (f *follower) follow(u *pb.LedgerUpdate) {
	switch last := f.log.Load(); {
	case last.GetLineage() == u.GetLineage():
		return
	case u.GetLineage() == 0:
		f.log.Store(nil)
	default:
		f.log.Store(&pb.LedgerLoan{Index: u.GetThrough(), Lineage: u.GetLineage(), Earlier: u.GetEarlier()})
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
		s.ahead.changed.Ring()
		return replaceChecked(s.fs, followedFile, wire.AppendMessage(nil, l))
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
	return &pb.LedgerLoan{Index: l.GetIndex(), Lineage: l.GetLineage(), Earlier: l.GetEarlier(), Known: s.chain.Known}
}

// mayBorrow reports whether a lent update is of the log that the node has followed, and only adds to what it has. It needs s.mu.
func (s *set) mayBorrow(u *pb.LedgerUpdate) bool {
	want, loan := s.loanWanted(), u.GetLoan()
	return want != nil && want.GetIndex() == loan.GetIndex() && want.GetLineage() == loan.GetLineage() &&
		u.GetState() != nil && u.GetAfter() == u.GetState().GetSealed() && !s.contradicts(u)
}
