package storage

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A node remembers the digests of at least so many verdicts, which is half a minute of a busy set.
const passedVerdicts = 1 << 16

// ledger is a node's copy of a set's ledger. It needs the set's lock.
type ledger struct {
	state *pb.SetState // nil until the first update of the ledger
	chain plan.Chain
	// digest and serviceMilli are as of chain.Known.
	digest       uint64
	serviceMilli int64
	windows      []*heldWindow
	term         uint64
	recent       recentEnds
	// Every bundle that counted through this index has been synced here, or is in a run.
	logged uint64
	// sealable is the planner's latest word.
	sealable run.Cut
	// passed has the latest verdicts' marks, and outlasts their windows.
	passed []At
	// lastCopies are in order, and lie before the windows. Set 0's are the state's kept windows instead, through the cut keptThrough.
	lastCopies  []lastCopies
	keptThrough uint64
	began       bundleSpan
	// unsaved is a later stretch of the Raft log, which is to go though the disk has no room to save it.
	unsaved lastCopies
	// readBack has the archived runs among those stretches and the windows whose objects this node has read.
	readBack map[run.Info]bool
	notes    *notes
}

// heldWindow is a window that the node holds.
type heldWindow struct {
	window.Window
	number, slack uint64        // see sets.Window
	cutAt         clock.Instant // needs the set's lock
	// firstLogged is the first verdict whose bundle came in the Raft log, or 0. It needs the set's lock.
	firstLogged uint64
	// passed says that the indexer has left the window to a run.
	passed atomic.Bool
	// rebuilt says that some of its bundles were made again, and so may differ from other nodes' copies.
	rebuilt atomic.Bool
}

// noteListed takes an update's word on whether the set lists this node.
func (s *set) noteListed(u *pb.LedgerUpdate, listed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u.GetTerm() >= s.term {
		s.unlisted.Store(!listed)
	}
}

func (s *set) updateLedger(u *pb.LedgerUpdate) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.cfg.Clock.Now()
	if u.GetTerm() < s.term || u.GetThrough() < s.chain.Known || u.GetLoan() != nil && !s.mayBorrow(u) {
		return true
	}
	state, changed := u.GetState(), u.GetState() != nil
	// A sender leaves the state out only for a member. So another has said that this node was dropped, and this one must say it all again.
	if state == nil && s.unlisted.Load() {
		return false
	}
	if s.erasure.leaving || s.erasure.left && (state == nil || state.GetAsOf() <= s.erasure.leftAt) {
		return false
	}
	s.erasure.left = false
	if state == nil || u.GetAfter() != state.GetSealed() {
		if s.state == nil || u.GetAfter() != s.chain.Known {
			return false
		}
	} else if s.state == nil || u.GetAfter() > s.chain.Known || !s.hasWindowAfter(u.GetAfter()) {
		if s.state == nil && s.erasure.wasEmpty {
			s.erasure.before.Store(state.GetErasure().GetDisks())
		}
		s.restart(state)
	} else if !s.digestsAgree(u) {
		s.halt(errParted)
		return false
	}
	s.term, s.erasure.disowned = u.GetTerm(), false
	if s.borrowed = u.GetLoan() != nil; !s.borrowed {
		s.follow(u)
	}
	s.ahead.noteLender(u, s.follower.seen.Load())
	undigested := s.chain.Undigested
	for _, v := range u.GetVerdicts() {
		if v.GetIndex() > s.chain.Known {
			s.add(v, now)
			changed = changed || v.GetCut()
		}
	}
	if s.chain.Known, s.serviceMilli = max(s.chain.Known, u.GetThrough()), u.GetServiceMs(); s.chain.Undigested > undigested {
		// Runs of version 1 become known to be of this history as the log is replayed.
		changed = changed || len(s.catalog.Runs().From(undigested)) > len(s.catalog.Runs().From(s.chain.Undigested))
	}
	s.recent.note(s.chain.Known, s.cfg.Clock.Boot())
	if state != nil {
		s.erasure.asked.Store(state.GetErasure().GetIndex())
		s.state, s.chain.Sealed, s.chain.Cuts[state.GetSealed()] = state, state.GetSealed(), state.GetSealedDigest()
	}
	if current := s.node.current(s.chain.Known); changed || current != s.chain.Current {
		s.chain.Current = current
		s.publish()
	}
	if len(u.GetVerdicts()) > 0 {
		s.toIndex.Ring()
	}
	return true
}

// hasWindowAfter is false for a sender's sealed cut only in a log of version 1, whose cuts may differ between snapshots.
func (s *set) hasWindowAfter(cut uint64) bool {
	return slices.ContainsFunc(s.windows, func(w *heldWindow) bool { return w.After == cut })
}

// digestsAgree is the second check that a sender's first update has the verdicts that the ledger has so far.
func (s *set) digestsAgree(u *pb.LedgerUpdate) bool {
	digest := u.GetState().GetSealedDigest()
	for _, v := range u.GetVerdicts() {
		if v.GetIndex() <= s.chain.Known {
			digest = v.GetDigest()
		}
	}
	return digest == s.digest
}

// restart forgets every verdict. Runs must hold all that is sealed.
func (s *set) restart(state *pb.SetState) {
	sealed, digest := state.GetSealed(), state.GetSealedDigest()
	s.ledger = ledger{digest: digest, logged: sealed, passed: []At{{sealed, digest}}, chain: plan.Chain{Cuts: map[uint64]uint64{}, Known: sealed},
		windows: []*heldWindow{{Window: window.Window{After: sealed, AfterDigest: digest}, number: state.GetSealedWindows(), slack: state.GetSealedSlack()}}}
	s.beginLastCopies(state)
	s.notes = &notes{from: sealed, queued: sealed, synced: sealed}
	if digest == 0 {
		s.chain.Undigested = sealed
	}
	s.visible.set(sealed)
}

func (s *set) add(v *pb.Verdict, now clock.Instant) {
	open := s.windows[len(s.windows)-1]
	open.Add(v)
	open.firstLogged = cmp.Or(open.firstLogged, nameOf(v).Logged())
	if s.passed = append(s.passed, At{v.GetIndex(), v.GetDigest()}); len(s.passed) == 2*passedVerdicts {
		s.passed = slices.Delete(s.passed, 0, passedVerdicts)
	}
	if v.GetDigest() == 0 {
		s.chain.Undigested = v.GetIndex()
	}
	if s.digest = v.GetDigest(); v.GetCut() {
		open.cutAt, s.chain.Cuts[v.GetIndex()] = now, s.digest
		next := &heldWindow{Window: window.Window{After: v.GetIndex(), AfterDigest: s.digest}, number: open.number + 1, slack: v.GetSlack()}
		next.SizeLike(&open.Window)
		s.windows = append(s.windows, next)
	}
}

func (s *set) serviceTime() (milli int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.serviceMilli
}

// verdict returns the verdict of a log index, if a window that is held has one.
func (l *layout) verdict(index uint64) (*pb.Verdict, *heldWindow) {
	for _, w := range slices.Backward(l.windows) {
		if w.After < index {
			if found := w.Verdicts(index-1, index); len(found) > 0 {
				return found[0], w
			}
			return nil, w
		}
	}
	return nil, nil
}

// learn notes a cut of this history, so that a run which ends there is trusted.
func (s *set) learn(c run.Cut) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chain.Cuts[c.Index] = c.Digest
}

func (s *set) known() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.chain.Known
}
