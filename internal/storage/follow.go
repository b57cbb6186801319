package storage

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/recovery"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// Within an epoch the log never goes back, so a node never follows one that has. Each sender's log must be a beginning of the
// longest that the node has seen, or go on from it. One that is neither shows that the servers' disks have gone back. The node
// then stops, and the leader halts the cluster when it reads the node's mark. See journal/epochs-in-storage.md.

// followedFile has the latest commit that the node has seen, as a pb.LedgerLoan. One that is outdated is still true.
const followedFile, saveFollowedEvery = "followed", time.Second

var (
	errParted = errors.New("it has seen a commit that the servers' log lacks, so their disks have gone back")
	errBehind = errors.New("its files have yet to be cut at the fork of the cluster's recovery")
)

// follower remembers the longest log that a node has seen in its folder's epoch.
type follower struct {
	// epochs end with the last recovery that the folder has entered. They change only while the set is closed.
	epochs epoch.Chain
	// seen is nil if nothing is known. Its Known is the latest verdict with a bundle.
	seen    atomic.Pointer[pb.LedgerLoan]
	changed wake.Bell
	// savedLineage is that in followedFile.
	savedLineage atomic.Uint32
	// stopped is errParted or errBehind while the set serves nothing and gives no receipts.
	stopped atomic.Pointer[error]
}

// open takes a file that is missing or damaged for none. The folder then enters the cluster's epoch again, which does no harm.
func (f *follower) open(files *smallFiles) {
	f.changed = wake.NewBell()
	if h := new(pb.History); wire.ParseMessage(files.checked(epochsFile), h) == nil {
		f.epochs = h.GetEpochs()
	}
	if l := new(pb.LedgerLoan); wire.ParseMessage(files.checked(followedFile), l) == nil && l.GetLineage() != 0 &&
		(len(f.epochs) == 0 || l.GetEpoch() == f.epochs.ID()) { // or else it is from before the last cut
		f.seen.Store(l)
		f.savedLineage.Store(l.GetLineage())
	}
}

// refusal returns why the set has stopped, or nil.
func (f *follower) refusal() error {
	if why := f.stopped.Load(); why != nil {
		return unavailable(*why)
	}
	return nil
}

// mark names the latest commit that the node has seen, if any. It needs s.mu.
//
// Unless the set has stopped, it leaves out two. A server may apply the log before its leader does. And a folder that has had no
// ledger since before the first epoch may be left over from a vouch under an earlier release.
func (s *set) mark() *pb.LogMark {
	f := &s.follower
	mark := &pb.LogMark{Epoch: f.epochs.ID(), Index: f.epochs.Last().GetIndex(), TokenFloor: f.epochs.Last().GetTokenFloor()}
	if l := f.seen.Load(); l != nil && (f.stopped.Load() != nil || s.cfg.RaftLog == nil && (l.GetEpoch() != 0 || s.state != nil)) {
		mark.Epoch, mark.Index, mark.Lineage = l.GetEpoch(), l.GetIndex(), l.GetLineage()
	} else if len(f.epochs) == 0 {
		return nil
	}
	for i := 0; i < len(f.epochs)-1; i++ {
		mark.Ancestors = append(mark.Ancestors, f.epochs[i].GetId())
	}
	return mark
}

// logOf returns the sender's log, as far as an update describes it.
func logOf(u *pb.LedgerUpdate) *pb.LedgerLoan {
	return &pb.LedgerLoan{Epoch: u.GetEpoch(), Index: max(u.GetThrough(), u.GetState().GetAsOf()), Lineage: u.GetLineage(), Earlier: u.GetEarlier()}
}

// mayHave reports whether one log has the last entry of another, or has forgotten its lineage there.
func mayHave(log, other *pb.LedgerLoan) bool {
	earlier := log.GetEarlier()
	if log.GetLineage() == other.GetLineage() {
		return other.GetIndex() <= log.GetIndex()
	} else if i := slices.IndexFunc(earlier, func(e *pb.EarlierLineage) bool { return e.GetLineage() == other.GetLineage() }); i >= 0 {
		return other.GetIndex() < earlier[i].GetBefore()
	}
	return len(earlier) >= EarlierLineages-1 && other.GetIndex() < earlier[0].GetBefore()
}

// EarlierLineages is about how many sums of its log's lineage a sender tells.
const EarlierLineages = 256

// heeds reports whether an update is of the folder's history. It stops the set if the sender shows that it must not go on.
func (s *set) heeds(u *pb.LedgerUpdate) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := &s.follower
	if u.GetState() == nil && (s.state == nil || f.stopped.Load() != nil || u.GetEpoch() != epoch.Chain(s.state.GetEpochs()).ID()) {
		return false
	} else if cluster := epoch.Chain(u.GetState().GetEpochs()); recovery.Due(f.epochs, cluster) {
		if cluster.Has(f.epochs.ID()) { // or else it may be of a leader that was paused, and is of a history that was given up
			s.halt(errBehind)
		}
		return false
	}
	theirs, seen := logOf(u), f.seen.Load()
	if f.epochs.RecoveredSince(u.GetEpoch()) {
		return u.GetTerm() == 0 && u.GetLoan() == nil && f.epochs.Keeps(u.GetEpoch(), theirs.GetIndex()) // its own server replays the log
	}
	// A sender leaves out the earlier sums while they are as before.
	described := seen != nil && theirs.GetLineage() != 0 && (theirs.GetLineage() == seen.GetLineage() || len(theirs.GetEarlier()) > 0)
	if described && !mayHave(theirs, seen) && !mayHave(seen, theirs) {
		s.halt(errParted)
		return false
	}
	return f.stopped.Load() == nil || described && mayHave(theirs, seen) && s.resume()
}

// halt needs s.mu.
func (s *set) halt(why error) {
	if s.follower.stopped.Swap(&why) == nil {
		_ = s.problems.report(following, why)
		s.node.changed.Ring()
		s.news.Fire()
	}
}

// resume takes a sender whose log has all that the node has seen, as when the servers' right disks are back. It needs s.mu.
func (s *set) resume() bool {
	if why := s.follower.stopped.Load(); !errors.Is(*why, errParted) {
		return false
	}
	s.follower.stopped.Store(nil)
	s.term = 0
	_ = s.problems.report(following, nil)
	return true
}

// follow takes note of an update that the ledger has taken from a leader, or from the node's own server. It needs s.mu.
func (s *set) follow(u *pb.LedgerUpdate) {
	f := &s.follower
	theirs, seen := logOf(u), f.seen.Load()
	same := theirs.GetLineage() == seen.GetLineage()
	if theirs.GetLineage() == 0 || f.epochs.RecoveredSince(u.GetEpoch()) || seen != nil && !mayHave(theirs, seen) {
		return
	} else if theirs.Known = seen.GetKnown(); same {
		theirs.Earlier = seen.GetEarlier()
	}
	// A server has its Raft log, and must not sync a second file for its appends. Its mark need only keep up with its runs.
	due := !same || s.cfg.RaftLog == nil && theirs.GetIndex() > seen.GetIndex()
	for _, v := range u.GetVerdicts() {
		if due = due || v.GetCut(); len(v.GetName()) > 0 {
			theirs.Known = v.GetIndex()
		}
	}
	if f.seen.Store(theirs); due {
		f.changed.Ring()
	}
}

func (s *set) keepFollowed() {
	f := &s.follower
	var saved *pb.LedgerLoan
	save := func() bool {
		if seen := f.seen.Load(); seen != saved {
			if replaceChecked(s.fs, followedFile, wire.AppendMessage(nil, seen)) != nil {
				return false
			}
			saved = seen
			f.savedLineage.Store(seen.GetLineage())
			s.ahead.changed.Ring()
		}
		return true
	}
	defer save()
	for f.changed.Wait(s.ctx) {
		if !save() {
			f.changed.Ring()
		}
		_ = clock.Sleep(s.ctx, s.cfg.Clock, saveFollowedEvery)
	}
}
