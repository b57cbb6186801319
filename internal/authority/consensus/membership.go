package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Membership changes by one server at a time. Each change is an entry that lists all members, with
// their addresses, and takes effect when it is settled.

const maxMembers = 15

func find(members []*pb.Member, id uint64) *pb.Member {
	if i := slices.IndexFunc(members, func(m *pb.Member) bool { return m.Id == id }); i >= 0 {
		return members[i]
	}
	return nil
}

// union returns the members of both lists, sorted by id. Where both have an id, the first wins.
func union(a, b []*pb.Member) []*pb.Member {
	all := slices.Concat(a, b)
	slices.SortStableFunc(all, func(x, y *pb.Member) int { return cmp.Compare(x.Id, y.Id) })
	return slices.CompactFunc(all, func(x, y *pb.Member) bool { return x.Id == y.Id })
}

func without(members []*pb.Member, drop func(*pb.Member) bool) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(members), drop)
}

func votersOf(members []*pb.Member) []*pb.Member { return without(members, (*pb.Member).GetLearner) }

// majority reports whether something holds for more than half of the voters.
func majority(members []*pb.Member, holds func(id uint64) bool) bool {
	lead := 0
	for _, m := range members {
		switch {
		case m.Learner:
		case holds(m.Id):
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// confOf returns the members as Raft wants them. A server that is not among them is a learner to
// itself: Raft would refuse it the snapshots from before it was added.
func confOf(members []*pb.Member, self uint64) *raftpb.ConfState {
	conf := &raftpb.ConfState{AutoLeave: new(false)}
	if len(members) == 0 {
		return conf
	}
	for _, m := range union(members, []*pb.Member{{Id: self, Learner: true}}) {
		if m.Learner {
			conf.Learners = append(conf.Learners, m.Id)
		} else {
			conf.Voters = append(conf.Voters, m.Id)
		}
	}
	return conf
}

func membershipOf(e *raftpb.Entry) (*pb.Membership, error) {
	var change raftpb.ConfChange
	if err := wire.ParseMessage(e.Data, &change); err != nil {
		return nil, err
	}
	m, err := parseMembership(change.Context)
	if err == nil {
		m.Index = e.GetIndex()
	}
	return m, err
}

func parseMembership(data []byte) (*pb.Membership, error) {
	m := new(pb.Membership)
	if err := wire.ParseMessage(data, m); err != nil {
		return nil, err
	}
	if len(votersOf(m.Members)) == 0 {
		return nil, fmt.Errorf("%w: a membership has no voter", wire.ErrGarbled)
	}
	return m, nil
}

func checkMember(m *pb.Member) error {
	if m.GetId() == 0 || m.Id >= dummyID || m.PeerAddr == "" {
		return pb.Errorf(pb.Code_CODE_INVALID, "a member needs a peer address and an id from 1 to 2^63-1")
	}
	if _, err := proto.Marshal(m); err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID, "the addresses of server %d: %v", m.Id, err)
	}
	return nil
}

// knownMembers returns the members, or the seeds while the log names none.
func (c *Core) knownMembers() []*pb.Member { return orElse(c.members.GetMembers(), c.seeds) }

// Member returns what is known of a server, which is at least its id.
func (c *Core) Member(id uint64) *pb.Member {
	return cmp.Or(find(c.members.GetMembers(), id), find(c.seeds, id), c.peer(id).member, &pb.Member{Id: id})
}

// noteAddresses notes the addresses of servers that a stale log may not name.
func (c *Core) noteAddresses(members []*pb.Member) {
	for _, m := range members {
		c.peer(m.Id).member = m
	}
}

// settle moves the settled index on, and brings the membership there into force.
func (c *Core) settle(index uint64) {
	c.settled = max(c.settled, index)
	m := c.log.membershipAt(c.settled)
	if m == nil || c.members != nil && m.Index == c.members.Index {
		return
	}
	c.members = m
	// On a leader this is one change. Others may be catching up on several.
	old, want := c.conf, confOf(m.Members, c.id)
	c.logger.Info("the membership is now", "voters", want.Voters, "index", m.Index)
	for _, id := range want.Voters {
		if !slices.Contains(old.Voters, id) {
			c.changeConf(raftpb.ConfChangeAddNode, id)
			c.peer(id).countedAt = c.time.age
		}
	}
	for _, id := range want.Learners {
		if !slices.Contains(old.Learners, id) {
			c.changeConf(raftpb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range slices.Concat(old.Voters, old.Learners) {
		if !slices.Contains(want.Voters, id) && !slices.Contains(want.Learners, id) {
			c.changeConf(raftpb.ConfChangeRemoveNode, id)
		}
	}
}

func (c *Core) changeConf(t raftpb.ConfChangeType, id uint64) {
	c.conf = c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &t, NodeId: &id})
}

// membersSettled reports whether this server leads, and no change of membership is under way.
func (c *Core) membersSettled() bool {
	return c.established() && c.canPropose() && len(c.log.membershipsAfter(c.settled)) == 0
}

func (c *Core) proposeMembers(members []*pb.Member) {
	change := &raftpb.ConfChange{Context: wire.AppendMessage(nil, &pb.Membership{Members: members})}
	c.proposeEntries(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: wire.AppendMessage(nil, change)})
}

// AddMember works toward having m as a learner, which becomes a voter by itself once it has caught
// up. Call it again until it is done or fails.
func (c *Core) AddMember(m *pb.Member) (done bool, err error) {
	if err := checkMember(m); err != nil {
		return false, err
	}
	if !c.membersSettled() {
		return false, c.unlessLeading()
	}
	members := c.members.Members
	for _, old := range members {
		switch {
		case old.Id == m.Id && old.PeerAddr == m.PeerAddr && old.DoorAddr == m.DoorAddr:
			return c.membersRecorded(), nil
		case old.Id == m.Id || old.PeerAddr == m.PeerAddr:
			return false, pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "server %d at %s is a member: choose another id, and remove that server first if the address is to be the same", old.Id, old.PeerAddr)
		}
	}
	if c.recovery.noteRemovals(c); c.isRetired(m.Id) {
		return false, pb.Errorf(pb.Code_CODE_INVALID, "server %d was removed, and its id cannot be used again: give the server a new id and an empty folder", m.Id)
	}
	if len(members) >= maxMembers {
		return false, pb.Errorf(pb.Code_CODE_INVALID, "a cluster has at most %d members: remove one first", maxMembers)
	}
	c.proposeMembers(union(members, []*pb.Member{{Id: m.Id, PeerAddr: m.PeerAddr, DoorAddr: m.DoorAddr, Learner: true}}))
	return false, nil
}

// RemoveMember works toward a membership without a server. Call it again until it is done or fails.
// A leader that removes itself fails for no longer leading, and its successor finishes the job.
func (c *Core) RemoveMember(id uint64) (done bool, err error) {
	if !c.membersSettled() {
		return false, c.unlessLeading()
	}
	if find(c.members.Members, id) == nil {
		return c.membersRecorded(), nil
	}
	rest := without(c.members.Members, func(m *pb.Member) bool { return m.Id == id })
	if len(votersOf(rest)) == 0 {
		return false, pb.Errorf(pb.Code_CODE_INVALID, "server %d is the last voter: add another first", id)
	}
	if !majority(rest, func(id uint64) bool { return c.whyUnreliable(id) == "" }) {
		var reasons []string
		for _, m := range votersOf(rest) {
			if why := c.whyUnreliable(m.Id); why != "" {
				reasons = append(reasons, fmt.Sprintf("server %d is %s", m.Id, why))
			}
		}
		return false, pb.Errorf(pb.Code_CODE_REFUSED, "server %d was not removed, because the rest would have no working majority (%s): "+
			"repair or remove the failed members first", id, strings.Join(reasons, ", "))
	}
	c.recovery.noteRemovals(c) // so that all who hear of the change know that it retires the id
	c.proposeMembers(rest)
	return false, nil
}

// whyUnreliable tells a leader why it cannot count on a voter for commits, or returns nothing.
func (c *Core) whyUnreliable(id uint64) string {
	switch {
	case id == c.id:
	case !c.present(id) || c.peer(id).unsure:
		return c.absence(id)
	case !c.keepsUp(id):
		return "not keeping up with the log"
	}
	return ""
}

func (c *Core) unlessLeading() error {
	if c.leading() {
		return nil
	}
	return c.notLeader()
}

// promote makes a voter of a learner that is sure, has what was committed a moment ago, and has the data that
// the application keeps outside its snapshots.
func (c *Core) promote() {
	if !c.membersSettled() {
		return
	}
	for _, m := range c.members.Members {
		if m.Learner && c.eligible(m.Id) && c.keepsUp(m.Id) && c.match(m.Id) >= c.members.Index && c.hasData(m.Id) {
			c.proposeMembers(union([]*pb.Member{{Id: m.Id, PeerAddr: m.PeerAddr, DoorAddr: m.DoorAddr}}, c.members.Members))
			return
		}
	}
}
