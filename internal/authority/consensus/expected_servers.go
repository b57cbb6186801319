package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// An old disk brings back an old list of members, whose other servers may know no better. So a recovery
// hears not only the voters of the freshest log, but every server that could have joined since:
//
//   - those in this server's record (record.go) and its config;
//   - those that a voter's report names, which are the ones that the voter would wait for;
//   - those that have lately sent this server anything.
//
// It does without a removed server, since a config may list that for good. An old disk cannot know
// whether a server has come back, so a removal retires the id, and a retired id is never added again.
// A leader of an earlier release would add it, so the log must also reach a time when there can be none.

// strangerFor is how long a message from a server that nobody lists makes a recovery wait for it.
const strangerFor = time.Second

// expected returns whom the recovery must hear, given the report of the freshest log.
func (s *recovery) expected(c *Core, best Message) []*pb.Member {
	others := c.candidates()
	for _, m := range best.Members {
		// The voters in a report are only those of its sender's log, which the freshest log overrules.
		others = union(others, without(s.named[m.Id], func(m *pb.Member) bool { return !m.Learner && c.seemsRemoved(m.Id, best.position()) }))
	}
	return union(best.Members, without(others, func(m *pb.Member) bool {
		return c.isExcused(m.Id, best.position()) && !c.mayHaveReturned(m.Id, best.position())
	}))
}

// latestMembers returns those of the freshest log that this server has heard of, or of its record if that log is older.
// A majority of any earlier list proves nothing, since the others can go on without all of it.
func (c *Core) latestMembers() []*pb.Member {
	members, recorded, heard := c.knownMembers(), c.record.members, &c.recovery.vouch.freshest
	if recorded.GetIndex() > c.members.GetIndex() {
		members = recorded.Members
		if heard.end.index < recorded.Index || heard.end.term < c.trust.floorTerm { // a deposed leader's log can be long
			return members
		}
	}
	if heard.end.fresherThan(c.log.last()) {
		return heard.voters
	}
	return members
}

// mayHaveReturned reports whether a removed server acts like one that an earlier release has added again:
// it is recovering too, or campaigns with a fresher log.
func (c *Core) mayHaveReturned(id uint64, end position) bool {
	p := c.peer(id)
	return c.speaks(id) && (p.unsure || p.campaignedWith.fresherThan(end))
}

// candidates returns the servers that could be members, for all that this one knows outside its log.
func (c *Core) candidates() []*pb.Member {
	var strangers []*pb.Member
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		if p := c.peers[id]; p.member != nil && c.speaks(id) {
			strangers = append(strangers, p.member)
		}
	}
	return union(union(c.record.members.GetMembers(), c.seeds), strangers)
}

func (c *Core) speaks(id uint64) bool { return c.time.since(c.peer(id).heardAt) < strangerFor }

// nameCandidates adds to a report, as learners, the other servers that its receiver should hear.
func (c *Core) nameCandidates(r *Message) {
	var others []*pb.Member
	for _, m := range c.candidates() {
		if m.Id != r.To && m.Id != c.id && !c.isExcused(m.Id, r.position()) {
			others = append(others, &pb.Member{Id: m.Id, PeerAddr: m.PeerAddr, DoorAddr: m.DoorAddr, Learner: true})
		}
	}
	r.Members = union(r.Members, others)
}

// The log forgets a removal at its next snapshot. So the roster keeps it, and passes it on, as an entry
// under this id, which no server has. Its Serial is the index of a committed membership without that server.
func removalOf(server uint64) uint64 { return server | dummyID }

// noServer is the first id that a leader retires, which tells the others that it keeps that rule.
const noServer = 0

// earlierLeaders is the id that a leader retires once the cluster has the version retiredSince, at which every server keeps that rule.
const earlierLeaders, retiredSince = dummyID - 1, 4

// noteRemovals retires the ids of servers that have left. It begins once there has been a leader that refuses
// retired ids, and this log has reached that leader's members. An earlier log may be from before an earlier
// release added one of them again.
func (s *recovery) noteRemovals(c *Core) {
	begins := c.membersSettled() && !c.isRetired(noServer)
	if begins {
		c.retireID(noServer)
	}
	if c.membersSettled() && !c.upgrading && !c.earlier.isUntried(c) && !c.isRetired(earlierLeaders) {
		c.retireID(earlierLeaders)
	}
	if !c.membersSettled() && !c.leftForGood(noServer, position{index: c.members.GetIndex()}) {
		return
	}
	if c.members != s.noted {
		for _, earlier := range append([]*pb.Membership{s.noted}, c.log.memberships...) {
			for _, m := range earlier.GetMembers() {
				if earlier.Index < c.members.Index && find(c.members.Members, m.Id) == nil && c.incarnations.of(removalOf(m.Id)).Serial <= earlier.Index {
					c.retireID(m.Id)
				}
			}
		}
		s.noted = c.members
	}
	if c.membersSettled() { // the log may have forgotten those that an earlier release removed
		for _, in := range c.incarnations.Known {
			// A leader enters only members, but any server can enter itself.
			wasMember := in.Server < dummyID && (begins || in.Serial < ownSerial)
			if wasMember && find(c.members.Members, in.Server) == nil && !c.isRetired(in.Server) && c.seemsRemoved(in.Server, c.log.last()) {
				c.retireID(in.Server)
			}
		}
	}
}

func (c *Core) retireID(id uint64) {
	c.incarnations.put(Incarnation{Server: removalOf(id), Serial: c.members.Index, Name: 1})
	c.incarnations.save(c)
}

func (c *Core) isRetired(id uint64) bool { return c.incarnations.of(removalOf(id)).Serial != 0 }

// leftForGood reports whether an id was retired by the end of a log that does not have it as a voter.
func (c *Core) leftForGood(id uint64, end position) bool {
	return c.isRetired(id) && c.incarnations.of(removalOf(id)).Serial <= end.index
}

// isExcused reports whether a server has left by the end of a log, and no leader can have added it again since.
func (c *Core) isExcused(id uint64, end position) bool {
	return c.leftForGood(id, end) && c.leftForGood(earlierLeaders, end)
}

// seemsRemoved also counts a server that may have come back since. Earlier releases retired no ids, but each
// leader enters all its members anew, in its own term.
func (c *Core) seemsRemoved(id uint64, end position) bool {
	if c.isRetired(id) {
		return c.leftForGood(id, end)
	}
	last := c.incarnations.of(id)
	return last.Name != 0 && last.Term < end.term
}
