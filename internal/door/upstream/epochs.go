package upstream

import (
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A recovery may go on from a lower term, and the leader of a history that it left may wake up in a higher one. So leaders
// are ordered by epoch first. See journal/epochs-for-doors.md.

// Epochs returns those of the latest leader.
func (u *Upstream) Epochs() epoch.Chain { return *u.epochs.Load() }

func epochOf(t *pb.Topology) uint64 { return epoch.Chain(t.GetEpochs()).ID() }

// descends reports whether a server is of the door's epoch, or of one that came from it.
func (u *Upstream) descends(t *pb.Topology) bool {
	return epoch.Chain(t.GetEpochs()).Has(u.Epochs().ID())
}

// hasLeft reports whether a server has yet to join a recovery that the door knows of.
func (u *Upstream) hasLeft(t *pb.Topology) bool {
	return !u.descends(t) && u.Epochs().RecoveredSince(epochOf(t))
}

// isLatestLeader needs u.hearing.
func (u *Upstream) isLatestLeader(t *pb.Topology) bool {
	return t.GetLeading() && u.descends(t) && (t.GetTerm() >= u.term || epoch.Chain(t.GetEpochs()).RecoveredSince(u.Epochs().ID()))
}

// enter takes a leader's epochs. It needs u.hearing.
//
// What is in flight stays so. A recovery has ended its sessions and outdated its stamps, so none of it can count.
func (u *Upstream) enter(chain epoch.Chain) {
	was := u.Epochs().ID()
	if chain.ID() == was {
		return
	}
	u.mu.Lock()
	lost := u.term != 0 && (!chain.Has(was) || chain.RecoveredSince(was))
	if u.epochs.Store(&chain); lost {
		u.term, u.leader, u.sentTo, u.seen = 0, nil, nil, nil
	}
	u.mu.Unlock()
	u.events.Epoch(lost)
}

// askForProofs has each leader whose epoch does not come from the door's show that it has a majority now. Either may be the
// one that was given up, as after two recoveries from the same disks.
func (u *Upstream) askForProofs() {
	for l, t := range u.strangers() {
		if !l.proving.CompareAndSwap(false, true) {
			continue
		}
		was := u.Epochs().ID()
		u.Queries.AddFor(l.id, &pb.Request{Body: &pb.Request_ConfirmEpoch{ConfirmEpoch: epochOf(t)}}, func(response []byte) {
			if l.proving.Store(false); wire.CodeOf(response) == pb.Code_CODE_UNSPECIFIED {
				go u.changeSides(l, was, t.GetEpochs())
			}
		})
	}
}

// strangers returns the leaders that have an epoch which does not come from the door's.
func (u *Upstream) strangers() map[*link]*pb.Topology {
	u.mu.Lock()
	defer u.mu.Unlock()
	leaders := map[*link]*pb.Topology{}
	for _, l := range u.links {
		if t := l.topology; l.alive() && t.GetLeading() && epochOf(t) != 0 && !u.descends(t) {
			leaders[l] = t
		}
	}
	return leaders
}

// changeSides enters an epoch that has been proven, unless the door has moved on since it asked.
func (u *Upstream) changeSides(l *link, from uint64, to epoch.Chain) {
	u.hearing.Lock()
	defer u.hearing.Unlock()
	if u.Epochs().ID() != from {
		return
	}
	u.cfg.Logger.Warn("the door has followed a history that was given up, and now leaves it", "epoch", epoch.Name(from), "for", epoch.Name(to.ID()))
	u.enter(to)
	u.mu.Lock()
	defer u.mu.Unlock()
	if l.hangUp != nil {
		l.hangUp() // it greets the next link with its topology
	}
}

// onCommitted remembers how far the leader's log has come. A server whose disk goes back must be dialled again, and is then shown that.
func (u *Upstream) onCommitted(from *link, body []byte) error {
	mark := new(pb.LogMark)
	if err := wire.ParseMessage(body, mark); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if from == u.leader && mark.GetEpoch() == u.Epochs().ID() && mark.GetIndex() > u.seen.GetIndex() {
		u.seen = mark
	}
	return nil
}
