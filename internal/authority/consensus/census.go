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
//   - those in this server's config;
//   - those that a voter's report names, which are the ones that the voter would wait for;
//   - those that have lately sent this server anything.
//
// It does without one that is known to have been removed, since a config may list that for good.

// strangerFor is how long a message from a server that nobody lists makes a recovery wait for it.
const strangerFor = time.Second

// expected returns whom the recovery must hear, given the report of the freshest log.
func (s *recovery) expected(c *Core, best Message) []*pb.Member {
	others := c.candidates()
	for _, m := range best.Members {
		others = union(others, s.named[m.Id])
	}
	return union(best.Members, without(others, func(m *pb.Member) bool { return c.wasRemoved(m.Id, best.position()) }))
}

// candidates returns the servers that could be members, for all that this one knows outside its log.
func (c *Core) candidates() []*pb.Member {
	var strangers []*pb.Member
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		if p := c.peers[id]; p.member != nil && c.time.since(p.heardAt) < strangerFor {
			strangers = append(strangers, p.member)
		}
	}
	return union(c.seeds, strangers)
}

// nameCandidates adds to a report, as learners, the other servers that its receiver should hear.
func (c *Core) nameCandidates(r *Message) {
	var others []*pb.Member
	for _, m := range c.candidates() {
		if m.Id != r.To && m.Id != c.id && !c.wasRemoved(m.Id, r.position()) {
			others = append(others, &pb.Member{Id: m.Id, PeerAddr: m.PeerAddr, DoorAddr: m.DoorAddr, Learner: true})
		}
	}
	r.Members = union(r.Members, others)
}

// The log forgets a removal at its next snapshot. So the roster keeps it, and passes it on, as an entry
// under this id, which no server has. Its Serial is the index of a committed membership without that server.
func removalOf(server uint64) uint64 { return server | dummyID }

// noteRemovals enters the servers that earlier memberships named and the present one does not.
func (s *recovery) noteRemovals(c *Core) {
	if c.members == nil || c.members == s.noted {
		return
	}
	for _, earlier := range append([]*pb.Membership{s.noted}, c.log.memberships...) {
		for _, m := range earlier.GetMembers() {
			if earlier.Index < c.members.Index && find(c.members.Members, m.Id) == nil && c.incarnations.of(removalOf(m.Id)).Serial <= earlier.Index {
				c.incarnations.put(Incarnation{Server: removalOf(m.Id), Serial: c.members.Index, Name: 1})
				c.incarnations.save(c)
			}
		}
	}
	s.noted = c.members
}

// wasRemoved reports whether a server had left by the end of a log that does not have it as a voter.
func (c *Core) wasRemoved(id uint64, end position) bool {
	if removal := c.incarnations.of(removalOf(id)); removal.Serial != 0 {
		return removal.Serial <= end.index
	}
	// Earlier releases noted no removals. But each leader enters all its members anew, in its own term.
	last := c.incarnations.of(id)
	return last.Name != 0 && last.Term < end.term
}
