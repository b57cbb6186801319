package storage

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/remote"
)

// eraseLeft takes the state of a set that does not list this node. The node cannot learn which events are trimmed, and after a vouch
// its files may be of a lost history, whatever their numbers. So it keeps only what its own ledger shows to be later than the erasure.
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
	own := s.state.GetErasure()
	knew := !s.erasure.disowned && own.GetIndex() == e.GetIndex() && beganMark(own) == beganMark(e)
	if !knew && !s.erasure.disowned && s.state != nil && e.GetSealed() != 0 && s.unlisted.Load() {
		s.log.Disown()
		s.node.drawIncarnation()
		s.erasure.disowned = true
		return
	}
	if !s.erasure.disowned && state.GetAsOf() < s.chain.Known {
		return
	}
	if s.erasure.follow(e, false); e.GetSealed() == 0 || s.erasure.ended.Load() == e.GetIndex() || len(s.busy) > 0 {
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
	for job := range s.jobs {
		s.jobs[job].Lock()
		defer s.jobs[job].Unlock()
	}
	defer s.runsChanged()
	below := sets.Window{Number: state.GetSealedWindows(), Slack: state.GetSealedSlack()}.Oldest()
	s.setFloor(below)
	if err := s.removeLeftRuns(state, later); err != nil {
		return fmt.Errorf("this node has left the set: %w", err)
	}
	return s.purge(s.ctx, state.GetErasure(), below, func(catalog.Run) bool { return false })
}

// checkMembersHold fails unless most of a set's members, or of its next ones, have runs of all that is sealed. They may have
// lost their disks, or a vouch may have brought back members whose disks were deleted once this node had the events.
func (s *set) checkMembersHold(state *pb.SetState) error {
	if len(s.catalog.Runs()) == 0 && s.log.Bytes() == 0 {
		return nil
	}
	for _, members := range [][]*pb.SetMember{state.GetMembers(), state.GetNext()} {
		whole := 0
		for _, m := range members {
			theirs, _, err := s.ask(s.ctx, remote.Peer(m), &pb.ListRuns{After: catalog.Origin, Through: state.GetSealed()})
			if err == nil && theirs.Runs.Reach(catalog.Origin) >= state.GetSealed() {
				if whole++; 2*whole > len(members) {
					return nil
				}
			}
		}
	}
	return fmt.Errorf("it has left set %d, and may have the only copy of events that most of the set's nodes do not show", s.id)
}
