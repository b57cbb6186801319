package storage

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/remote"
)

// eraseLeft takes the state of a set that does not list this node. The node cannot learn which events are trimmed.
// So it keeps only what its own ledger shows to be later than the erasure.
// It first makes sure that the set's members have the rest.
//
// The state may be old, and the node listed again since. That does no harm if nothing has relied on these files after it:
// if it is no older than this incarnation, and than all that the node has been sent. No update is taken meanwhile.
func (s *set) eraseLeft(state *pb.SetState) {
	e := state.GetErasure()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.erasure.leaving || !s.node.current(state.GetAsOf()) {
		return
	}
	knew := !s.erasure.disowned && s.state.GetErasure().GetIndex() == e.GetIndex()
	if !knew && !s.erasure.disowned && s.state != nil && e.GetSealed() != 0 && s.unlisted.Load() {
		s.log.Disown()
		s.node.drawIncarnation()
		s.erasure.disowned = true
		return
	}
	if !s.erasure.disowned && state.GetAsOf() < s.chain.Known {
		return
	}
	// It may have left after its own disk's step, with the old indexes.
	ended := s.erasure.ended.Load() == e.GetIndex() && (e.GetArchive() != e.GetIndex() || s.erasure.indexes.Load() == e.GetIndex())
	if s.erasure.asked.Store(e.GetIndex()); e.GetSealed() == 0 || ended || len(s.busy) > 0 {
		return
	}
	var later catalog.Runs
	if knew {
		later = slices.DeleteFunc(slices.Clone(s.runs()), func(r catalog.Run) bool { return r.After < e.GetIndex() })
	}
	s.erasure.left, s.erasure.leaving, s.erasure.leftAt = true, true, state.GetAsOf()
	go func() {
		s.calls.RLock()
		defer s.calls.RUnlock()
		if s.ctx.Err() == nil {
			_ = s.problems.report(erasingRuns, s.removeLeft(state, later))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.erasure.leaving = false
	}()
}

func (s *set) removeLeft(state *pb.SetState, later catalog.Runs) error {
	if err := s.checkMembersHold(state); err != nil {
		return err
	}
	defer s.pauseUpkeep()()
	defer s.runsChanged()
	below := sets.Window{Number: state.GetSealedWindows(), Slack: state.GetSealedSlack()}.Oldest()
	s.setFloor(below)
	if err := s.removeLeftRuns(state, later); err != nil {
		return fmt.Errorf("this node has left the set: %w", err)
	}
	e := state.GetErasure()
	if err := s.purge(s.ctx, e, below, func(catalog.Run) bool { return false }); err != nil || e.GetArchive() != e.GetIndex() {
		return err
	}
	return s.purgeIndexes(s.ctx, e.GetIndex())
}

// checkMembersHold fails unless most of a set's members, or of its next ones, have runs of all that is sealed. They may have
// lost their disks, or a vouch may have brought back members whose disks were deleted once this node had the events.
func (s *set) checkMembersHold(state *pb.SetState) error {
	if len(s.catalog.Runs()) == 0 && s.log.Bytes() == 0 {
		return nil
	}
	for _, members := range [][]*pb.SetMember{state.GetMembers(), state.GetNext()} {
		var whole []heldBy
		for _, m := range members {
			theirs, _, err := s.ask(s.ctx, remote.Peer(m), &pb.ListRuns{After: catalog.Origin, Through: state.GetSealed()})
			if err == nil && theirs.Runs.Reach(catalog.Origin) >= state.GetSealed() {
				if whole = append(whole, heldBy{remote.Peer(m), theirs.Runs}); 2*len(whole) > len(members) {
					return s.checkOtherCopies(state, whole)
				}
			}
		}
	}
	return fmt.Errorf("it has left set %d, and may have the only copy of events that most of the set's nodes do not show", s.id)
}

// heldBy is what a member has listed.
type heldBy struct {
	member *pb.Member
	runs   catalog.Runs
}

// checkOtherCopies fails unless this node has read a sound copy of all that its own runs cover, at a member or in the archive.
// A listed run may be damaged on every member, and an index may have lost its object. It also reads the objects that its bundles may belong to.
func (s *set) checkOtherCopies(state *pb.SetState, members []heldBy) (err error) {
	covered := slices.DeleteFunc(slices.Clone(s.catalog.Runs()), func(own catalog.Run) bool { return own.Archived || own.Events == 0 })
	s.mu.Lock()
	span := s.bundleSpan(state)
	s.mu.Unlock()
	for _, r := range members[0].runs {
		if s.id != 0 && r.Archived && !span.excludes(r, members[0].runs) {
			covered = append(covered, r)
		}
	}
	for _, own := range covered {
		for _, m := range members {
			if err = s.readCopies(m.member, m.runs.Overlap(own.After, own.Through)); err == nil {
				break
			}
		}
		if err != nil {
			return fmt.Errorf("it has left set %d, and may have the only copy of some events: %v", s.id, err) //nolint:errorlint // no run of its own is to blame
		}
	}
	s.erasure.readElsewhere = nil
	return nil
}

func (s *set) readCopies(member *pb.Member, runs catalog.Runs) (err error) {
	j := job{set: s, ctx: s.ctx, from: member, progressed: func() {}}
	for _, r := range runs {
		var draft *catalog.Draft
		switch {
		case r.Events == 0 || slices.Contains(s.erasure.readElsewhere, r):
			continue
		case r.Archived:
			err = s.archiver.Verify(s.ctx, r.Info)
		default:
			if draft, err = j.download(r, func(d *catalog.Draft) error { return d.Verify(s.ctx) }); err == nil {
				draft.Discard()
			}
		}
		if err != nil {
			return err
		}
		s.erasure.readElsewhere = append(s.erasure.readElsewhere, r)
	}
	return nil
}
