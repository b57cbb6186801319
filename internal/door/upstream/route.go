package upstream

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// route says which servers may answer a query. The zero value allows any.
type route struct {
	leader bool
	server uint64
	// prefer is a server that has state for the query. It is taken while it is well and does not lead, or with insist while it is alive.
	prefer uint64
	insist bool
	// current leaves out the servers that have yet to join a recovery, and may have events that it lost.
	current bool
	// forAppends prefers the door's own server and then the leader, so that appends depend on no further node.
	forAppends bool
	// feed says that the query is for a feed's pages, and behind that the feed's last page did not catch up. Such a feed
	// needs a server's cores and link for a long time, and does not mind a moment's wait. See journal/the-leaders-link.md.
	feed, behind bool
	// share is 0 unless the feed is one of several shares, which have consecutive numbers here.
	share uint64
}

// spreads reports whether the route's share decides among equal servers. Every door then deals a feed's shares in the same
// way, wherever each was last, so that they cannot gather at one follower.
func (r route) spreads() bool { return r.behind && r.share != 0 }

func shareOf(feed *pb.FeedRequest) uint64 {
	if feed.GetGroup() == "" && feed.GetParts() <= 1 {
		return 0
	}
	return 1 + uint64(crc32.ChecksumIEEE([]byte(feed.GetGroup()+feed.GetPrefix()))) + uint64(feed.GetPart())
}

// minds reports whether a server lags in a way that matters on the route.
func (r route) minds(t *pb.Topology) bool {
	return t.GetLagging() && (!r.behind || !t.GetLagsBriefly())
}

func (r route) allowsAny() bool { return !r.leader && r.server == 0 && !r.insist }

func (u *Upstream) routeFor(req *pb.Request) route {
	switch {
	case wire.IsVouch(req):
		return route{server: req.GetMember().GetMember().GetId()}
	case req.GetMember() != nil, req.GetChangeSets() != nil, req.GetResizeGroup() != nil, req.GetChangeArchive() != nil, req.GetDescribeArchive() != nil, req.GetRaiseVersion() != nil, req.GetGetErasure() != nil, req.GetChanges() != nil:
		return route{leader: true}
	case req.GetScreen() != nil:
		return route{forAppends: true, current: true}
	case req.GetIncarnation() != nil:
		return route{server: req.GetIncarnation().GetServer()}
	case req.GetDigest() != nil:
		return route{server: req.GetDigest().GetServer()}
	case req.GetLocal():
		return route{server: u.cfg.Server}
	}
	feed := req.GetFeed() != nil
	return route{prefer: req.GetPreferServer(), insist: req.GetConfirmPage() != 0, current: req.GetRead().GetStale(),
		feed: feed, behind: feed && req.GetPreferServer() != 0, share: shareOf(req.GetFeed())}
}

// pick returns the best live link on the route, other than those tried, and its outbox for queries. Equal ones take turns.
func (u *Upstream) pick(r route, tried []*link) (*link, *wire.Outbox) {
	u.mu.Lock()
	defer u.mu.Unlock()
	best, bestRank := make([]*link, 0, 8), 0
	for _, l := range u.links {
		if !l.takesQueries() || slices.Contains(tried, l) || (r.leader && l != u.leader) || (r.server != 0 && l.id != r.server) || (r.current && u.hasLeft(l.topology)) {
			continue
		}
		// One that cannot read a set would keep a query for seconds, while the others may only have refused it for a moment.
		if r.allowsAny() && slices.ContainsFunc(u.links, func(other *link) bool { return other.readsMoreSets(l.topology) }) {
			continue
		}
		if rank := u.rank(r, l); rank > bestRank {
			best, bestRank = append(best[:0], l), rank
		} else if rank == bestRank {
			best = append(best, l)
		}
	}
	if len(best) == 0 {
		return nil, nil
	}
	turn := r.share
	if r.spreads() {
		slices.SortFunc(best, func(a, b *link) int { return cmp.Compare(a.id, b.id) })
	} else {
		u.turn++
		turn = u.turn
	}
	l := best[turn%uint64(len(best))]
	return l, l.queries
}

// rank prefers a server that is serving, among those one that does not lag, then the nearest, then the route's choice, then one that is not
// leading while bundles wait for it or a feed is behind, and then the door's own. Shares that spread take all followers for equal in the last three.
func (u *Upstream) rank(r route, l *link) int {
	rank := 1 + 8*(transport.MostRemote-u.cfg.Net.Remoteness(l.id, l.zone))
	if l.topology.GetServing() {
		rank += 128
	}
	if !r.minds(l.topology) {
		rank += 64
	}
	if r.spreads() && l != u.leader {
		return rank + 2
	}
	if l.id == r.prefer && r.insist {
		rank += 256
	} else if l.id == r.prefer && l != u.leader || r.forAppends && l.id == u.cfg.Server {
		rank += 4
	}
	if r.forAppends && l == u.leader || !r.forAppends && (l != u.leader || len(u.inFlight) == 0 && (!r.behind || l.id == u.cfg.Server)) {
		rank += 2
	}
	if l.id == u.cfg.Server {
		rank++
	}
	return rank
}

// hasBetterServer reports whether some server is ready, and free of a trouble that a topology tells of.
func (u *Upstream) hasBetterServer(than *pb.Topology) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.ContainsFunc(u.links, func(l *link) bool {
		return than.GetLagging() && l.ready() || l.readsMoreSets(than)
	})
}
