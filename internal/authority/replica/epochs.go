package replica

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/commit"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// epochs is what the replica keeps about the machine's epochs outside its lock.
type epochs struct {
	named atomic.Bool // the machine has one
	// proposedIn is the latest term in which this server has proposed the first. Only the consensus loop uses it.
	proposedIn uint64
	// recovered is what the latest recovery that this process has applied was begun with, or nil.
	recovered atomic.Pointer[pb.Recovery]
}

// noteEpochs follows each change of the machine's epochs. It needs r.mu.
func (r *Replica) noteEpochs() { r.epochs.named.Store(r.machine.Epochs().ID() != 0) }

// noteRecovery leaves the operator what is needed to set the rules again.
func (r *Replica) noteRecovery(out *state.Outcome) {
	if out.Recovered != nil {
		r.epochs.recovered.Store(out.Recovered)
	}
	for _, rule := range out.DroppedRules {
		r.cfg.Logger.Warn("the recovery has removed a retention rule", "name", rule.GetName(), "prefix", rule.GetIsPrefix(),
			"max_age", rule.MaxAge(), "max_bytes", rule.GetMaxBytes(), "strict", rule.GetStrict(), "wait_for", rule.GetWaitFor())
	}
}

// describeWait says why no session can be opened yet, if a recovery, a restore or an inquiry is the reason.
func (r *Replica) describeWait() (reasons []string) {
	_, _ = r.view(func(m *state.Machine) error {
		if wait := m.OpensIn(); wait > 0 {
			reasons = []string{state.DescribeWait(wait)}
		}
		return nil
	})
	return append(reasons, r.inquiry.describe(r.raft.Load().Term)...)
}

// ownCommand returns an entry whose answer nobody waits for.
func (r *Replica) ownCommand(req *pb.Request) []byte {
	entry := wire.CommandsEntry(wire.KindCommands, 0, req)
	wire.StampEntry(entry, commit.OwnLink, r.cfg.Clock.Wall().UnixMilli())
	return entry
}

// firstEpoch returns the entry that gives the log its first epoch, if that is due. Apply ignores any but the first.
func (r *Replica) firstEpoch(term uint64) [][]byte {
	if e := &r.epochs; !e.named.Load() && e.proposedIn != term && r.version.Load() >= version.V5 {
		e.proposedIn = term
		first := &pb.History{Epochs: []*pb.Epoch{{Id: rand.Uint64() | 1}}}
		return [][]byte{r.ownCommand(&pb.Request{Body: &pb.Request_BeginEpoch{BeginEpoch: first}})}
	}
	return nil
}

// raiseForEpochs returns the entry that takes older data to the first version at which this program serves. It comes
// before an inquiry, a halt and a recovery, which the earliest versions do not have.
func (r *Replica) raiseForEpochs() []byte {
	p := r.versions().Program
	return r.ownCommand(&pb.Request{Body: &pb.Request_SetVersion{SetVersion: &pb.ClusterVersion{Version: uint32(p.Oldest), Release: p.Release}}})
}

// BeginEpoch implements consensus.App.
func (a app) BeginEpoch(h *pb.History) [][]byte {
	return [][]byte{a.raiseForEpochs(), a.ownCommand(&pb.Request{Body: &pb.Request_BeginEpoch{BeginEpoch: h}})}
}

// Epochs implements consensus.App.
func (a app) Epochs() (_ epoch.Chain, halt string) {
	m := a.machine // only this goroutine changes it
	if m == nil {
		return nil, ""
	} else if m.Halted() != nil {
		halt = state.HaltReason(m.Halted())
	}
	return m.Epochs(), halt
}
