package query

import (
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// Whatever a reader keeps between two requests names the log that it came from. See journal/epochs-for-readers.md.

// anyMark is what epoch.AnyMark stands for.
var anyMark = &pb.LogMark{}

// parseMark returns the mark of a read, or nil if it has none.
func parseMark(req *pb.ReadRequest) (*pb.LogMark, error) {
	mark, err := epoch.MarkOfRequest(req.GetMark())
	if mark != nil && req.GetMark() != epoch.AnyMark && req.GetFrom() == 0 {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "a mark goes with the number to read from: give that too")
	}
	return mark, err
}

// lacksEpoch reports whether the server needs a barrier to tell an epoch that was given up from one that it has yet to apply.
func (r *Readers) lacksEpoch(id uint64) (lacks bool) {
	_, _ = r.server.View(func(m *state.Machine) error {
		lacks = !m.Epochs().Has(id)
		return nil
	})
	return lacks
}

// checkMark fails if a reader may have had events that the cluster has lost, since it would skip those that have taken their numbers.
func (a Call) checkMark(req *pb.ReadRequest, mark *pb.LogMark, s stream) error {
	if mark == nil {
		return a.checkUnmarked(req, s)
	}
	standing, fork := s.log.Judge(mark)
	if standing == state.Kept || standing == state.Ahead && req.GetStale() {
		return nil
	}
	var lost wire.Seq
	var err error
	if standing == state.Forked {
		lost, err = a.nextAt(s, fork)
	}
	switch {
	case err != nil || req.GetFrom() <= uint64(lost): // only the rest of its last page was lost
		return err
	case lost == 0:
		return unnumberedLoss(req, s.log, standing, max(s.first, a.firstKept(s.id)))
	}
	refusal := pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "a recovery or a restore has lost events of %q that the reader has had, and numbers from %d on may now belong to others: "+
		"discard those, and read on from %d with the mark \"any\"", req.GetShard(), lost, lost)
	refusal.First = uint64(lost)
	return refusal
}

// unnumberedLoss refuses a reader when nothing says which of its events were lost. It never advises discarding what has been trimmed.
func unnumberedLoss(req *pb.ReadRequest, log state.LogView, standing state.Standing, first wire.Seq) error {
	advice := "Check the address, or else discard what you have read, and read the stream again with no mark"
	if first > 1 || standing == state.Forked {
		advice = fmt.Sprintf("The cluster has no event below %d, so keep what you have of those, and check the last of them against their source: "+
			"discard only the rest, and read on from %[1]d with the mark \"any\"", first)
	}
	if standing == state.Forked {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "a recovery or a restore may have lost events of %q that the reader has had, and a trim has left nothing that says which. %s", req.GetShard(), advice)
	} else if instead, _ := log.PastBackup(); instead != nil && standing == state.UnknownEpoch {
		advice += fmt.Sprintf(". %s, discard nothing yet, and repeat this read with the mark %s", ifOfAnotherRestore, epoch.FormatMark(instead))
	}
	return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the reader's place in %q comes from another cluster, or from a part of the log that this one has lost, "+
		"so numbers below %d may now belong to other events. %s", req.GetShard(), req.GetFrom(), advice)
}

// checkUnmarked is checkMark for a reader that may be of any epoch.
func (a Call) checkUnmarked(req *pb.ReadRequest, s stream) error {
	fork, bounded := s.log.UnmarkedEnd()
	if !bounded || req.GetFrom() <= 1 || req.GetFrom() < uint64(s.first) { // the last is refused as trimmed
		return nil
	}
	reused, err := a.nextAt(s, fork)
	if err != nil || req.GetFrom() <= uint64(reused) {
		return err
	}
	refusal := pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "a recovery or a restore may have given the numbers of %q from %d on to other events, so a read from %d could skip some: "+
		"give the mark of the event before it, or the mark \"any\" if you got that number afterward", req.GetShard(), max(reused, s.first), req.GetFrom())
	refusal.First = uint64(reused)
	return refusal
}

// nextAt returns the stream's next number at a fork of the log, or 0 if nothing says what that was.
func (a Call) nextAt(s stream, fork uint64) (next wire.Seq, _ error) {
	if s.index <= fork {
		return s.end, nil
	} else if noted := s.log.NextAt(s.id, fork); noted != 0 {
		return noted, nil
	}
	a.nodes.AwaitOwn(a.ctx, s.eventSources[0])
	err := a.admittedTo(s.eventSources).InTurn(responseRead, func(ctx context.Context) (err error) {
		next, err = a.search(ctx, s, s.first, s.end, func(e storage.Event) bool { return e.Index <= fork })
		return err
	})
	if err != nil || next > 1 && next <= a.firstKept(s.id) { // the events that were trimmed may be of either epoch
		return 0, err
	}
	return next, nil
}

// markAt returns the mark of a page whose last event is of a log index.
func (s stream) markAt(index uint64) string { return epoch.FormatMark(s.log.MarkAt(index)) }
