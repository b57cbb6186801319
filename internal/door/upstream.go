package door

import (
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// upstream keeps a link to every server, so that following a new leader needs no dialling. It
// holds each bundle until it is answered, and sends them all again, in order, to each new leader.
// Applying a bundle twice changes nothing.
type upstream struct {
	door     *Door
	numbers  atomic.Uint64
	diskFull atomic.Bool

	mu      crowdLock
	links   []*link
	members []*pb.Member
	// membersIndex is the log entry that set members, or 0 while they are the seeds.
	membersIndex uint64
	term         uint64 // the highest in which a server has said that it leads
	leader       *link  // nil if it has stepped down or its link is broken
	sentTo       *link  // the last leader, even then
	inFlight     []sent // in the order sent
	turn         int    // spreads queries over the servers
}

// bundle is what waits for the results of an entry.
type bundle interface {
	answered(results []byte) error
}

type sent struct {
	number uint64
	entry  []byte
	bundle bundle
}

func newUpstream(d *Door) *upstream { return &upstream{door: d} }

func (u *upstream) start() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.setMembers(u.door.cfg.Seeds)
}

func (u *upstream) nextNumber() uint64 { return u.numbers.Add(1) }

func (u *upstream) submit(number uint64, entry []byte, b bundle) {
	var out *wire.Outbox
	u.mu.Lock()
	u.inFlight = append(u.inFlight, sent{number, entry, b})
	if u.leader != nil {
		u.stage(entry)
		out = u.leader.outboxFor(entry)
	}
	u.mu.Unlock()
	if out != nil {
		out.Flush()
	}
}

func (u *upstream) stage(entry []byte) {
	u.leader.outboxFor(entry).Stage(wire.TypeBundle, func(b []byte) []byte { return append(wire.AppendID(b, u.term), entry...) })
}

// onResults ignores a deposed leader once its successor has been sent the same bundles. Its results
// are true, but the second copy of a command could then undo what its client did next.
func (u *upstream) onResults(from *link, body []byte) error {
	number, results, err := wire.SplitID(body)
	if err != nil {
		return err
	}
	u.mu.Lock()
	i := slices.IndexFunc(u.inFlight, func(s sent) bool { return s.number == number })
	if i < 0 || from != u.sentTo {
		u.mu.Unlock()
		return nil
	}
	b := u.inFlight[i].bundle
	u.inFlight = slices.Delete(u.inFlight, i, i+1)
	u.mu.Unlock()
	return b.answered(results)
}

func (u *upstream) onTopology(l *link, t *pb.Topology) {
	u.mu.Lock()
	defer u.mu.Unlock()
	l.topology = t
	switch {
	case t.GetLeading() && t.GetTerm() >= u.term:
		if u.leader != l || u.term != t.GetTerm() {
			u.leader, u.sentTo, u.term = l, l, t.GetTerm()
			for _, s := range u.inFlight {
				u.stage(s.entry)
			}
			l.renewals.Flush()
			l.bundles.Flush()
		}
	case u.leader == l:
		u.leader = nil
	}
	switch {
	case u.leader == l || (u.leader == nil && t.GetServing() && t.GetTerm() > u.term):
		u.setMembers(t.GetMembers())
		u.membersIndex = t.GetMembersIndex()
		u.door.announce(t)
	case u.leader == nil && t.GetMembersIndex() >= u.membersIndex:
		// A server that lags or has no leader may know more than the door's seeds, or less. So the door
		// also dials those whom it names, and hangs up on nobody until it hears a leader.
		if t.GetMembersIndex() > u.membersIndex {
			u.members, u.membersIndex = t.GetMembers(), t.GetMembersIndex()
		}
		u.addLinks(t.GetMembers())
	}
	u.checkDisks()
}

func (u *upstream) setMembers(members []*pb.Member) {
	u.members = members
	u.links = slices.DeleteFunc(u.links, func(l *link) bool {
		gone := !slices.ContainsFunc(members, l.leadsTo)
		if gone {
			l.stop()
		}
		return gone
	})
	u.addLinks(members)
}

func (l *link) leadsTo(m *pb.Member) bool { return l.id == m.GetId() && l.addr == m.GetPeerAddr() }

func (u *upstream) addLinks(members []*pb.Member) {
	for _, m := range members {
		if !slices.ContainsFunc(u.links, func(l *link) bool { return l.leadsTo(m) }) {
			u.links = append(u.links, startLink(u.door, m))
		}
	}
}

// checkDisks refuses appends while the leader, or so many servers that no majority is left, is
// down to its reserve. The reserve keeps renewals and trims going.
func (u *upstream) checkDisks() {
	full := 0
	for _, l := range u.links {
		if l.topology.GetDiskFull() {
			full++
		}
	}
	u.diskFull.Store((full > 0 && 2*full >= len(u.links)) || (u.leader != nil && u.leader.topology.GetDiskFull()))
}

func (u *upstream) onBeat() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, l := range u.links {
		l.onBeat()
	}
}

// InTouch reports whether the door has lately heard from a leader.
func (d *Door) InTouch() bool {
	u := d.upstream
	defer u.mu.leave(u.mu.enter())
	return u.leader != nil && u.leader.alive()
}

// route says which servers may answer a query. The zero value allows any.
type route struct {
	leader bool
	server uint64
}

func (d *Door) routeFor(req *pb.Request) route {
	switch {
	case wire.IsVouch(req):
		return route{server: req.GetMember().GetMember().GetId()}
	case req.GetMember() != nil, req.GetChangeSets() != nil, req.GetRaiseVersion() != nil, req.GetGetErasure() != nil, req.GetChanges() != nil:
		return route{leader: true}
	case req.GetIncarnation() != nil:
		return route{server: req.GetIncarnation().GetServer()}
	case req.GetDigest() != nil:
		return route{server: req.GetDigest().GetServer()}
	case req.GetLocal():
		return route{server: d.cfg.Server}
	}
	return route{}
}

// pick returns a live link on the route, other than those tried, and its outbox for queries.
// It prefers a server that is serving, among those one that does not lag, then one that is not
// leading while bundles wait for it, and then the door's own.
func (u *upstream) pick(r route, tried []*link) (*link, *wire.Outbox) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.turn++
	var best *link
	bestRank := 0
	for i := range u.links {
		l := u.links[(i+u.turn)%len(u.links)]
		if !l.alive() || slices.Contains(tried, l) || (r.leader && l != u.leader) || (r.server != 0 && l.id != r.server) {
			continue
		}
		rank := 1
		if l.topology.GetServing() {
			rank += 8
		}
		if !l.topology.GetLagging() {
			rank += 4
		}
		if l != u.leader || len(u.inFlight) == 0 {
			rank += 2
		}
		if l.id == u.door.cfg.Server {
			rank++
		}
		if rank > bestRank {
			best, bestRank = l, rank
		}
	}
	if best == nil {
		return nil, nil
	}
	return best, best.queries
}

// doorToSpare returns the leader's door if the followers can do without it, and otherwise "".
func (u *upstream) doorToSpare() string {
	defer u.mu.leave(u.mu.enter())
	if u.leader == nil || len(u.links) < 3 || slices.ContainsFunc(u.links, func(l *link) bool { return !l.ready() }) {
		return ""
	}
	for _, m := range u.members {
		if m.GetId() == u.leader.id {
			return m.GetDoorAddr()
		}
	}
	return ""
}

// hasPromptServer reports whether some server answers queries and does not lag.
func (u *upstream) hasPromptServer() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.ContainsFunc(u.links, (*link).ready)
}
