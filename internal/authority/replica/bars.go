package replica

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// barAfterBeats is how long a node that has left is still admitted. Its door may be passing on the answer to its own removal.
	barAfterBeats = int64(3 * time.Second / beat)
	// tellBarsBeats is how often storage nodes are told of the bars though nothing has changed, since one may have been away.
	tellBarsBeats = int64(5 * time.Second / beat)
	// newSecretBeats after a bar, the node's links have closed, and so it cannot hear of the next secret for passes.
	newSecretBeats = int64(time.Second / beat)
	// tellTimeEvery is how often doors are told which certificates have expired.
	tellTimeEvery = time.Minute
)

// bars keeps out the nodes that have left the cluster. It belongs to one goroutine.
type bars struct {
	*Replica
	// listedAt has the last beat at which each node was a member or in a set. Every server keeps it, since any may lead next.
	listedAt map[uint64]int64
	recorded *recordedBars
	told     []uint64
	toldAt   int64
	// generation is that of the bars in force. newSecretAt is when to give the secret of passes that generation, or 0.
	generation  uint64
	newSecretAt int64
	droppedCAs  uint64
}

// keepBars applies the bars that the server knows of, before it admits anyone, and then keeps them up to date.
func (r *Replica) keepBars() {
	b := &bars{Replica: r, listedAt: map[uint64]int64{}, toldAt: -tellBarsBeats, recorded: r.keepRecordedBars()}
	b.update()
	if b.newSecretAt = 0; b.generation != 0 { // nobody has been admitted yet
		b.passes.replace(b.generation)
	}
	r.tasks.Go(func() { clock.Every(r.ctx, r.cfg.Clock, beat, b.update) })
	if before := r.cfg.Net.ExpiredBefore(); before != 0 {
		r.tasks.Go(func() { clock.Every(r.ctx, r.cfg.Clock, tellTimeEvery, r.announce) })
		r.tasks.Go(func() { r.tellOfSteps(before) })
	}
}

// tellOfSteps announces a clock that has been corrected, since nodes judge certificates by what it said.
func (r *Replica) tellOfSteps(last int64) {
	clock.Every(r.ctx, r.cfg.Clock, time.Second, func() {
		before := r.cfg.Net.ExpiredBefore()
		if before < last || before > last+int64(tellTimeEvery.Seconds()) {
			r.announce()
		}
		last = before
	})
}

// listed returns the members and the sets' nodes, as far as the state has come.
func (r *Replica) listed() map[uint64]*pb.Member {
	nodes := map[uint64]*pb.Member{}
	for _, set := range r.layout.Load().GetSets() {
		for _, n := range sets.Nodes(set) {
			nodes[n.GetId()] = &pb.Member{Id: n.GetId(), PeerAddr: n.GetPeerAddr()}
		}
	}
	for _, m := range r.raft.Load().Members {
		nodes[m.GetId()] = m
	}
	return nodes
}

func (b *bars) update() {
	s, now := b.raft.Load(), b.beats.Load()
	listed := b.listed()
	if dropped := b.cfg.Net.DroppedCAs(); dropped != b.droppedCAs { // which bars all that they have signed
		b.droppedCAs = dropped
		b.node.RaiseGeneration()
	}
	barred, leavers, generation := b.node.Bars()
	if s.MembersIndex != 0 { // or else they are only the config's
		for id := range listed {
			b.listedAt[id] = now
		}
	}
	isListed := func(id uint64) bool { return listed[id] != nil }
	leavers = append(leavers, b.recorded.update(barred, isListed)...)
	leads := s.Leading && b.commits.HasApplied(s.Term)
	if leads {
		b.decide(listed, barred, leavers, now)
	}
	b.tellClients(listed, barred, leavers)
	// A node that this server lists is admitted in any case: a recovery may have lost its removal.
	if slices.ContainsFunc(barred, isListed) {
		barred, generation = slices.DeleteFunc(barred, isListed), b.generation
	}
	b.apply(barred, generation, now)
	if leads && (!slices.Equal(barred, b.told) || now >= b.toldAt+tellBarsBeats) {
		b.told, b.toldAt = barred, now
		for _, n := range listed {
			if n.GetDoorAddr() == "" { // servers have the roster
				b.tasks.Go(func() { b.cfg.Net.TellBars(b.ctx, n) })
			}
		}
	}
}

// tellClients gives the doors the bars to pass on, if those have changed.
func (b *bars) tellClients(listed map[uint64]*pb.Member, barred, leavers []uint64) {
	now := &pb.Revocations{}
	for i, id := range slices.Concat(barred, leavers) {
		if m := listed[id]; m == nil && i < len(barred) {
			now.Revoked = append(now.Revoked, security.HolderName(b.cfg.Cluster, id))
		} else if m.GetDoorAddr() != "" && b.node.BarIsLifted(id) {
			now.Readmitted = append(now.Readmitted, security.HolderName(b.cfg.Cluster, id))
		}
	}
	if was := b.doors.revocations.Swap(now); was != nil && !proto.Equal(was, now) {
		b.announce()
	}
}

// apply also replaces the secret of passes, with which a barred node could pose as a door to clients' datagrams.
func (b *bars) apply(barred []uint64, generation uint64, now int64) {
	b.cfg.Net.Bar(barred)
	if generation != b.generation && b.cfg.Net.UsesTLS() { // or else any node can come back under another id, and be told the next
		b.generation, b.newSecretAt = generation, now+newSecretBeats
	} else if b.newSecretAt != 0 && now >= b.newSecretAt {
		b.newSecretAt = 0
		b.passes.replace(b.generation)
		b.announce()
	}
}

// decide is the leader's part. What fails is tried again at the next beat.
func (b *bars) decide(listed map[uint64]*pb.Member, barred, leavers []uint64, now int64) {
	for _, id := range barred {
		if listed[id] != nil {
			_ = b.node.SetBar(id, false)
		}
	}
	for _, id := range slices.Concat(leavers, slices.Sorted(maps.Keys(b.listedAt))) {
		if at, seen := b.listedAt[id]; listed[id] == nil && (!seen || now >= at+barAfterBeats) && !slices.Contains(barred, id) {
			_ = b.node.SetBar(id, true)
		}
	}
}

// noteLeavers comes before a change of the sets is logged, so that whoever has the change also knows whom it may leave to bar.
func (r *Replica) noteLeavers(req *pb.ChangeSetsRequest) error {
	views, err := r.viewSets(r.raft.Load())
	if err != nil {
		return err
	}
	command, _, err := sets.Plan(views, req)
	keepsAll := []pb.SetRequest_Action{pb.SetRequest_ACTION_ADD, pb.SetRequest_ACTION_DRAIN, pb.SetRequest_ACTION_RESUME}
	if set := int(command.GetSet()); err == nil && set < len(views) && !views[set].OnServers && !slices.Contains(keepsAll, command.GetAction()) {
		for _, n := range sets.Nodes(views[set]) {
			if sets.Find(command.GetMembers(), n.GetId()) == nil {
				r.node.MayLeave(n.GetId())
			}
		}
	}
	return err
}

// revokeCertificate bars a gateway, or a node that the cluster has no memory of.
func (a asked) revokeCertificate(ctx context.Context, stamp, holder uint64) error {
	if holder == 0 {
		return pb.Errorf(pb.Code_CODE_INVALID, "the request names no certificate's holder")
	} else if a.listed()[holder] != nil {
		return pb.Errorf(pb.Code_CODE_INVALID, "node %d is a member or in a set: remove or replace it, which also bars its certificate", holder)
	}
	if err := a.node.SetBar(holder, true); err != nil {
		return err
	}
	return a.memberTurn(ctx, stamp, false) // a majority saves the bar with the next entry
}
