package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// So many bytes of rescued bundles wait for one sync, which is well within the bundle log's queue.
const rescueBatch = 4 << 20

// Rescue goes before a snapshot replaces the Raft log. It saves the bundles of set 0's unsealed verdicts, and those of the
// sealed windows that the node has no run of.
func (n *Node) Rescue(ctx context.Context, unsealed []*pb.Verdict, kept []*pb.NotedWindow) error {
	err := n.rescue(ctx, unsealed)
	if s, closed := n.set(0); closed == nil {
		for i := 0; i < len(kept) && err == nil; i++ {
			err = s.rescueBeforeSnapshot(ctx, kept[i])
		}
	}
	return err
}

// rescueBeforeSnapshot goes by the peers only if it must. After a failure the snapshot comes again, and the object may have been read by then.
func (s *set) rescueBeforeSnapshot(ctx context.Context, w *pb.NotedWindow) error {
	after, cut := w.GetAfter(), cutOf(w)
	s.mu.Lock()
	seenTo := cut <= s.keptThrough && s.lastCopiesThrough(cut) < 0 || s.replacedThrough(after, cut, nil) >= cut
	s.mu.Unlock()
	if seenTo {
		return nil
	}
	err := s.rescueSealed(ctx, w)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !errors.Is(err, errNoRoomToRescue) {
		return err
	} else if s.replacedThrough(after, cut, s.presentOffers()) >= cut {
		return nil
	}
	s.unsaved = lastCopies{after: after, through: cut}
	return err
}

func cutOf(w *pb.NotedWindow) uint64 { return w.Verdicts[len(w.Verdicts)-1].GetIndex() }

// KeepLastCopies takes the windows of set 0 whose verdicts the state has kept, as of a sealed cut. It saves those that may be last copies,
// and reports whether the Raft log may then go through that cut. The log cannot wait for their runs, since it only goes from its start.
func (n *Node) KeepLastCopies(ctx context.Context, sealed uint64, kept []*pb.NotedWindow) bool {
	s, err := n.set(0)
	if err != nil {
		return true
	}
	unsaved, ok := s.takeKept(sealed, kept)
	for _, w := range unsaved {
		if err := s.rescueSealed(ctx, w); err != nil {
			_ = s.problems.report(rescuing, err)
			return false
		}
		hasAny := slices.ContainsFunc(w.Verdicts, func(v *pb.Verdict) bool { written, _ := s.log.Has(nameOf(v), v.GetSum()); return written })
		s.mu.Lock()
		if i := s.lastCopiesThrough(cutOf(w)); i >= 0 && hasAny {
			s.lastCopies[i].rescued = true
		} else if i >= 0 {
			s.lastCopies = slices.Delete(s.lastCopies, i, i+1)
		}
		s.mu.Unlock()
	}
	_ = s.problems.report(rescuing, nil)
	return ok
}

// takeKept makes set 0's list of last copies, and returns the windows in it that are only in the Raft log.
func (s *set) takeKept(sealed uint64, kept []*pb.NotedWindow) (unsaved []*pb.NotedWindow, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == nil {
		return nil, len(kept) == 0
	}
	var list []lastCopies
	for _, w := range kept {
		if i := s.lastCopiesThrough(cutOf(w)); i >= 0 {
			list = append(list, s.lastCopies[i])
		} else if cutOf(w) > s.keptThrough && slices.ContainsFunc(w.Verdicts, window.HasBundle) {
			list = append(list, lastCopies{after: w.GetAfter(), through: cutOf(w)})
		}
	}
	if s.keptThrough < sealed || len(list) != len(s.lastCopies) {
		s.toPlan.Ring()
	}
	if s.lastCopies, s.keptThrough = list, sealed; s.unsaved.through <= sealed {
		s.unsaved = lastCopies{}
	}
	s.keepLastCopies(s.watcher.peerViews(s.cfg.Clock.Now()), false)
	for _, w := range kept {
		if i := s.lastCopiesThrough(cutOf(w)); i >= 0 && !s.lastCopies[i].rescued {
			unsaved = append(unsaved, w)
		}
	}
	return unsaved, true
}

// lastCopiesThrough finds a stretch by its end, or returns -1. It needs s.mu.
func (s *set) lastCopiesThrough(cut uint64) int {
	return slices.IndexFunc(s.lastCopies, func(c lastCopies) bool { return c.through == cut })
}

var errNoRoomToRescue = errors.New("it may have the last copy of some events, and no room to save them elsewhere: add space, or repair the archive")

// rescueSealed leaves the log its room. If it fails, the log must stay until a peer offers the run or its object has been read, even if the disk fills.
func (s *set) rescueSealed(ctx context.Context, w *pb.NotedWindow) error {
	onlyInLog := func(v *pb.Verdict) bool {
		written, _ := s.log.Has(nameOf(v), v.GetSum())
		return !written && nameOf(v).Logged() != 0 && s.cfg.RaftLog.HasEntry(nameOf(v).Logged())
	}
	if !s.hasRoom(int64(w.GetWeight())+logRoom) && slices.ContainsFunc(w.Verdicts, onlyInLog) {
		return errNoRoomToRescue
	}
	return s.node.rescue(ctx, w.Verdicts)
}

// rescue copies the bundles of these verdicts of set 0 from the Raft log to the bundle log, where peers can still fetch
// them once the Raft log is gone. It returns when they are synced. The Raft log may lack any of the entries, or have
// others in their place.
func (n *Node) rescue(ctx context.Context, verdicts []*pb.Verdict) error {
	var buf []byte
	stored, waiting, bytes := make(chan error, len(verdicts)), 0, 0
	await := func() error {
		for bytes = 0; waiting > 0; waiting-- {
			select {
			case err := <-stored:
				if err != nil && !errors.Is(err, bundlelog.ErrErased) { // an erasure begins with a seal
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	for _, v := range verdicts {
		index := nameOf(v).Logged()
		if index == 0 || !n.cfg.RaftLog.HasEntry(index) {
			continue
		}
		var err error
		if buf, err = n.cfg.RaftLog.ReadEntry(index, buf); err != nil {
			if n.cfg.RaftLog.HasEntry(index) {
				return fmt.Errorf("log entry %d: %w", index, err)
			}
			continue // it has turned out to be damaged
		}
		e, err := wire.ParseEntry(buf)
		if err != nil || wire.BundleSum(e.Body) != v.GetSum() {
			continue
		}
		s := n.host(0)
		if s == nil {
			return errors.New("the folder of set 0 cannot be opened")
		}
		s.log.Append(nameOf(v), v.GetSum(), e.Body, func(err error) { stored <- err })
		if waiting, bytes = waiting+1, bytes+len(e.Body); bytes >= rescueBatch {
			if err := await(); err != nil {
				return err
			}
		}
	}
	return await()
}
