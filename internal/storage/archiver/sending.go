package archiver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The leader's link and cores are the cluster's scarcest. So from version 8 a follower uploads the runs that it has merged, and says so in
// its list. No peer then copies them. The node that leads compares each object with its own runs, as it would the copy, and commits it.
// A follower that meets any trouble stops saying so, and its runs are copied and uploaded by the node that leads.
// Its times are service times, which go on if its own clock stops. See models/sent.pml and journal/into-the-archive.md.

const (
	// A follower's word lasts so long after a round, and so long during one, besides the time for its uploads at slowestSending bytes a second.
	wordAfterRound, wordInRound = 5 * time.Second, time.Minute
	slowestSending              = 1 << 20
	// It waits so long for a commit, besides the time for reading its objects at slowestCheck bytes a second.
	commitPatience, slowestCheck = 15 * time.Second, 8 << 20
	// After a failure it sends nothing for this long, and until the archive has taken another run.
	restsFor = time.Minute

	askPeersEvery = 50 * time.Millisecond
	// comparisonLasts is how long the reading of an object for its commit also serves for giving up the node's own runs.
	comparisonLasts = time.Minute
)

// Sender is a peer that uploads runs though it does not lead.
type Sender struct {
	// Before says that it goes first, if this node has the same run.
	Before bool
	// Runs is empty if it has stopped. Sent are stored, and wait for their commit.
	Runs catalog.Runs
	Sent []run.Info
}

// sending is this node's own part as a Sender.
type sending struct {
	mu sync.Mutex
	// until is when its word ends, or 0.
	until int64
	sent  []run.Info
	// newest is the end of the latest committed run, and progressed when that or sent last grew.
	newest     uint64
	progressed int64
	// It rests until a time, and while the latest committed run ends where it did at the failure.
	resting    bool
	restsUntil int64
	failedAt   uint64
	// troubled says that the last round has failed in any way.
	troubled bool
}

// Sends returns what the node tells its peers.
func (ar *Archiver) Sends() (sends bool, sent []string) {
	s := &ar.sending
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, info := range s.sent {
		sent = append(sent, info.Name())
	}
	return s.until != 0 && ar.set.ServiceMilli() < s.until, sent
}

// beginSending reports whether a follower is to upload in this round.
func (ar *Archiver) beginSending(archived catalog.Runs, lead bool) bool {
	s, now, places := &ar.sending, ar.set.ServiceMilli(), ar.cfg.Places
	may := !lead && places.Known() != nil && !places.moving() && ar.allowIfCurrent() == nil && ar.set.MaySend()
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(archived); n > 0 && archived[n-1].Through != s.newest {
		s.newest, s.progressed = archived[n-1].Through, now
	}
	s.sent = slices.DeleteFunc(s.sent, func(info run.Info) bool { return lead || !isNew(info, archived) })
	if len(s.sent) > 0 && now-s.progressed > commitPatience.Milliseconds()+millisFor(s.sent[0].Bytes, slowestCheck) {
		s.sent = nil
		s.restLocked(now)
	}
	s.resting = s.resting && (now < s.restsUntil || s.newest == s.failedAt)
	if s.until = 0; may && !s.resting && !s.troubled {
		s.until = now + wordInRound.Milliseconds()
	}
	return s.until != 0
}

// endSending takes the failures of a follower's round, and returns the one to report.
func (ar *Archiver) endSending(adopting, uploading error) error {
	s, now := &ar.sending, ar.set.ServiceMilli()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.troubled = adopting != nil; uploading != nil {
		s.restLocked(now)
	} else if s.until != 0 {
		s.until = now + wordAfterRound.Milliseconds()
	}
	return cmp.Or(adopting, uploading)
}

func millisFor(bytes, perSecond int64) int64 { return bytes / (perSecond / 1000) }

func (s *sending) rest(now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.restLocked(now)
}

func (s *sending) restLocked(now int64) {
	s.until, s.resting, s.restsUntil, s.failedAt = 0, true, now+restsFor.Milliseconds(), s.newest
}

// begin lets the node's word last through an upload.
func (s *sending) begin(now, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = max(s.until, now+wordInRound.Milliseconds()+millisFor(bytes, slowestSending))
}

func (s *sending) add(now int64, stored run.Info) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sent) == 0 {
		s.progressed = now
	}
	s.sent = append(s.sent, stored)
}

func (s *sending) list() []run.Info {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.sent)
}

// isNew reports whether the archive has nothing of a run's stretch. Only the node that leads uploads any other.
func isNew(r run.Info, archived catalog.Runs) bool {
	return len(archived.Overlap(r.After, r.Through)) == 0
}

// senders are the new runs that the peers see to.
type senders struct {
	archived catalog.Runs
	// held are all that they are to send or have sent. This node leaves those in first to them in any case.
	held, first, sent []run.Info
}

func (ar *Archiver) sendersNow(ctx context.Context, archived catalog.Runs) senders {
	all, own := senders{archived: archived}, ar.set.Settled()
	oldest := slices.IndexFunc(own, func(r catalog.Run) bool { return !r.Archived && isNew(r.Info, archived) })
	if oldest < 0 {
		return all
	}
	for _, peer := range ar.set.Senders(ctx, own[oldest].After) {
		held := slices.Clone(peer.Sent)
		for _, r := range peer.Runs {
			if !r.Archived && r.Level >= Level {
				held = append(held, r.Info)
			}
		}
		for i, info := range held {
			if !isNew(info, archived) {
				continue
			} else if all.held = append(all.held, info); i < len(peer.Sent) {
				all.sent = append(all.sent, info)
			}
			if peer.Before || i < len(peer.Sent) {
				all.first = append(all.first, info)
			}
		}
	}
	slices.SortFunc(all.sent, run.Compare)
	return all
}

// seeTo reports whether this node is to leave one of its runs to a peer.
func (s senders) seeTo(r run.Info, lead bool) bool {
	theirs := s.first
	if lead {
		theirs = s.held
	}
	return slices.ContainsFunc(theirs, func(t run.Info) bool { return t.After < r.Through && r.After < t.Through })
}

// leadUpTo reports whether the peers' runs and some others join the committed ones up with a log index. Each node sends in the order
// of the log, so an upload that waits for those waits for none that is yet to be merged, or that waits for it.
func (s senders) leadUpTo(index uint64, own []run.Info) bool {
	runs := slices.Concat(s.held, own)
	slices.SortFunc(runs, run.Compare)
	for _, r := range slices.Backward(runs) {
		if r.Through == index {
			index = r.After
		}
	}
	before, _ := s.archived.Next(index - 1)
	return index == catalog.Origin || before.Through == index
}

// awaitPeer waits until an object ends at a log index, for as long as a peer says that it will store one.
func (ar *Archiver) awaitPeer(ctx context.Context, index uint64) error {
	for {
		peers := ar.sendersNow(ctx, ar.Committed())
		if before, _ := ar.Committed().Next(index - 1); before.Through == index || anyEndsAt(peers.sent, index) {
			return nil
		} else if sends, _ := ar.Sends(); !sends || !anyEndsAt(peers.held, index) || clock.Sleep(ctx, ar.cfg.Clock, askPeersEvery) != nil {
			return errOutOfTurn
		}
	}
}

// checkSent is CheckHolds for a peer's upload, of which this node has had no copy to compare with its own runs.
func (ar *Archiver) checkSent(ctx context.Context, info run.Info) error {
	err := ar.checkHoldsBy(ctx, info, func() error {
		if err := ar.set.Compare(ctx, info, ar.Bulk(ctx, info)); err != nil {
			return cmp.Or(ctx.Err(), unsound(err))
		}
		return nil
	})
	ar.compared.Range(func(other, at any) bool {
		if other == info || !ar.isRecent(at) {
			ar.compared.Delete(other)
		}
		return true
	})
	if err == nil {
		ar.compared.Store(info, ar.cfg.Clock.Boot())
	}
	return err
}

func (ar *Archiver) isRecent(comparedAt any) bool {
	at, ok := comparedAt.(clock.Instant)
	return ok && ar.cfg.Clock.Boot().Sub(at).Abs() < comparisonLasts
}

// CheckTakesOver is CheckHolds before a node gives up its own runs. If it has just read a peer's object for its commit, and has uploaded nothing
// under that name since, it makes all the other checks again but does not read it twice. The peer reads it after the commit, and keeps its run until then.
func (ar *Archiver) CheckTakesOver(ctx context.Context, info run.Info) error {
	at, _ := ar.compared.LoadAndDelete(info)
	return ar.checkHoldsBy(ctx, info, func() error {
		if ar.isRecent(at) {
			return nil
		}
		return ar.Verify(ctx, info)
	})
}
