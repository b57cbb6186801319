package sets

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Mark is a place in a set's ledger: a verdict's index, and the digest of the verdicts through it.
type Mark struct{ Index, Digest uint64 }

// View is what the state machine has of a set. Nobody changes what it points to.
type View struct {
	ID wire.SetID
	*pb.SetState
	// Cuts are those that are not sealed, oldest first.
	Cuts []Mark
	// Added is the index at which the set was added, and ChangeBegan that at which Next was set.
	Added, ChangeBegan uint64
	// Due is an index that a node in good health is complete through, and Latest that of the last verdict.
	Due, Latest        uint64
	OnServers, Drained bool
	// Host is the set that this one was removed into, or 0. Holder is the set whose nodes hold it, or are to: itself until
	// it is removed, and then its host's holder.
	Host, Holder wire.SetID
	// Removing is as the function of that name says.
	Removing bool
	// Backlogged says that so much is unsealed that the set's bundles are refused.
	Backlogged bool
	// Slots counts those whose appends the set takes.
	Slots int
	// Kept are the sealed windows whose verdicts the state still has, oldest first.
	Kept []*pb.SetRecord_Window
}

// ReportTimeout is how long the leader waits for a node's report.
const ReportTimeout = time.Second

// Report is a node's report as the leader got it.
type Report struct {
	*pb.NodeReport
	// Asked is the incarnation that the log had for the node before the leader asked. A report from a process
	// that has been replaced since can thus not bring its incarnation back.
	Asked uint64
	// AskedAt is the index of that state.
	AskedAt uint64
	// Due has each set's View.Due in that state.
	Due []uint64
	// Silences has an element for each set: see Follow.
	Silences []Silence
	// Unknown says that there is no NodeReport, and that this does not show the node to be down.
	Unknown bool
}

// Of returns what the report says of a set, or nil.
func (r Report) Of(set wire.SetID) *pb.SetReport {
	for _, s := range r.GetSets() {
		if s.GetSet() == uint32(set) {
			return s
		}
	}
	return nil
}

// Decide returns the steps that a leader should commit, or nil. The voters are sorted, and the reports are by node.
func Decide(views []View, voters []*pb.SetMember, reports map[uint64]Report) *pb.SetSteps {
	steps := new(pb.SetSteps)
	var seen []uint64
	for _, v := range views {
		if v.OnServers && len(voters) > 0 && !SameNodes(Target(v), voters) {
			steps.Voters = voters
		}
		for _, m := range Nodes(v) {
			r := reports[m.GetId()]
			if now := r.GetIncarnation(); now != 0 && now != m.GetIncarnation() && r.Asked == m.GetIncarnation() && !slices.Contains(seen, m.GetId()) {
				steps.Restarts, seen = append(steps.Restarts, &pb.SetSteps_Restart{Node: m.GetId(), Old: r.Asked, New: now, AskedAt: r.AskedAt}), append(seen, m.GetId())
			}
		}
		sealed := v.GetSealed()
		for _, cut := range slices.Backward(v.Cuts) {
			step := v.reached(cut.Index, reports, func(s *pb.SetReport) bool {
				return s.GetSealable() >= cut.Index && slices.Contains(v.Cuts, Mark{s.GetSealable(), s.GetSealableDigest()})
			})
			if QuorumOf(v).Met(Receipts(step.GetNodes())) {
				sealed, steps.Sealed = cut.Index, append(steps.Sealed, step)
				break
			}
		}
		if cuts := v.needless(sealed, reports); len(cuts) > 0 {
			steps.Released = append(steps.Released, &pb.SetSteps_Released{Set: uint32(v.ID), Cuts: cuts})
		}
	}
	steps.Copied = endingChanges(views, reports)
	return UnlessEmpty(steps)
}

// UnlessEmpty returns nil if Decide's steps would do nothing.
func UnlessEmpty(steps *pb.SetSteps) *pb.SetSteps {
	if len(steps.Voters)+len(steps.Restarts)+len(steps.Sealed)+len(steps.Copied)+len(steps.Released) == 0 {
		return nil
	}
	return steps
}

// reached lists the set's nodes whose reports pass a test, each with the incarnation that reported.
func (v View) reached(index uint64, reports map[uint64]Report, passes func(*pb.SetReport) bool) *pb.SetSteps_Reached {
	step := &pb.SetSteps_Reached{Set: uint32(v.ID), Index: index}
	for _, m := range Nodes(v) {
		if r := reports[m.GetId()]; passes(r.Of(v.ID)) {
			step.Nodes = append(step.Nodes, &pb.SetMember{Id: m.GetId(), Incarnation: r.GetIncarnation()})
		}
	}
	return step
}

// dueOf returns how far a report must go. It cannot show what fell due after it was asked for,
// but a node that has restarted since then gets no such allowance.
func (v View) dueOf(m *pb.SetMember, r Report) uint64 {
	if int(v.ID) < len(r.Due) && r.Asked == m.GetIncarnation() {
		return r.Due[v.ID]
	}
	return v.Due
}

// HasCopy reports whether one of a set's nodes, as the log now knows it, has all the events that are due.
func (v View) HasCopy(m *pb.SetMember, r Report) bool {
	own := r.Of(v.ID)
	return own != nil && r.GetIncarnation() == m.GetIncarnation() && max(own.GetComplete(), own.GetHeld()) >= v.dueOf(m, r)
}

// Trouble says why one of a set's nodes is not a whole and working copy, or returns "".
func (v View) Trouble(m *pb.SetMember, r Report) string {
	switch own := r.Of(v.ID); {
	case r.Unknown:
		return "its state is unknown, since the connections to " + m.GetPeerAddr() + " were reset"
	case r.NodeReport == nil:
		return "does not answer at " + m.GetPeerAddr()
	case v.onlyArchiveFails(m, r):
		return own.GetProblem() + OnlyArchive
	case r.GetProblem() != "":
		return r.GetProblem()
	case own.GetProblem() != "":
		return own.GetProblem()
	case r.GetIncarnation() != m.GetIncarnation():
		return "has just started, and does not count toward stored appends yet"
	case !v.HasCopy(m, r):
		return fmt.Sprintf("is copying the events of set %d that it lacks", v.ID)
	}
	return ""
}
