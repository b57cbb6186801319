package state

import (
	"iter"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// A consumer group is a pool whose shards are shares of the feed. They hold no events, and the cursor of each is
// its position. journal/consumer-groups.md has the options.

// maxShares bounds a group. Each share is a feed that the servers must serve.
const maxShares = 1024

// Group says what a consumer group reads.
type Group struct {
	Prefix  string
	Shares  uint32
	FromNow bool
	// Index and Created are the log index and the service time of the group's creation.
	Index   uint64
	Created time.Duration
	// trimsSkipped is the log index through which trims do not stop the group.
	trimsSkipped uint64
	// skipped are the events that its pages leave out, oldest first. The slice is never changed in place.
	skipped []eventID
	// widest is its WidestRange, or nil while the order of the ids still shows that.
	widest *idRange
	// resumeAt is the service time at which a pause for a resize ends, or 0 if there is none.
	resumeAt time.Duration
	// moved says that a seek has passed over events since the whole group last went to the start.
	moved bool
	// firstShares is what Shares was before the first resize, or 0.
	firstShares uint32
	// Earlier has the cursors of its shares before each of its last resizes, the latest first. It is never changed in place.
	Earlier [][][]byte
}

// Start returns where a share begins that has no position. Whatever is trimmed after the group's creation counts as missed.
func (g *Group) Start() Start { return Start{Index: g.Index, Time: g.Created, FromNow: g.FromNow} }

// SkipsLike reports whether two copies of a group leave out the same events.
func (g *Group) SkipsLike(other *Group) bool { return slices.Equal(g.skipped, other.skipped) }

// Share is the grant of one share.
type Share struct {
	Token wire.Token
	// Lease is the holder's lease time, or 0 if there is no holder.
	Lease time.Duration
	// Failed says that a recent holder gave the share back unasked.
	Failed bool
	// Stall is the last service time at which that may have stood still.
	Stall time.Duration
}

// Share returns a share of a consumer group. Both must exist.
func (m *Machine) Share(group string, index uint32) Share {
	sh := m.shard(m.poolsBy[group].id(index))
	if !m.live(sh) {
		return Share{Token: sh.token}
	}
	return Share{sh.token, m.sessions[sh.holder].lease, sh.strikes > 0, m.clock.gap}
}

// WidestRange returns the longest stretch of ids that one pool had under a group's prefix when the group was created. It never changes.
func (ps *poolTable) WidestRange(name string) (first wire.ShardID, count uint32) {
	p := ps.poolsBy[name]
	if fixed := p.group.widest; fixed != nil {
		return fixed.first, fixed.count
	}
	for _, e := range ps.extents {
		if (p.size == 0 || e.id < p.id(0)) && e.adopted < p.group.Index && e.count > count && e.pool.outer == nil && e.pool.group == nil && prefix.Covers(prefix.Parse(p.group.Prefix), e.pool.name+"/") {
			first, count = e.id, e.count
		}
	}
	return first, count
}

// checkGroup is the part of checkSpec about consumer groups. Whoever may join a group reads its streams, so its creator must reach them.
func (m *Machine) checkGroup(key uint64, p *pool, spec *pb.PoolSpec) error {
	name, g := spec.GetName(), spec.GetGroup()
	switch {
	case p != nil && p.group == nil && g != nil:
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "%q is a pool, and cannot become a consumer group: choose another name", name)
	case p != nil && p.group != nil && (g == nil || !m.standsFor(g.GetPrefix(), p.group) || g.GetFromNow() != p.group.FromNow || spec.GetShards() != p.size):
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "%q is a consumer group with %d shares of the prefix %q, and what it reads cannot change: choose another name",
			name, p.size, p.group.Prefix)
	case g == nil:
		return nil
	case spec.GetShards() == 0 || spec.GetShards() > maxShares:
		return invalid("a consumer group has from 1 to %d shares, and this one has %d", maxShares, spec.GetShards())
	case spec.GetBlock() > 1 || spec.GetPartitions() > 0 || spec.GetAdopt():
		return invalid("a consumer group has no blocks or partitions, and adopts no streams")
	}
	if err := m.AuthorizePrefix(key, pb.Role_ROLE_ADMIN, m.prefixOf(g.GetPrefix())); err != nil {
		return err
	}
	return checkPrefix(m.prefixOf(g.GetPrefix()))
}

// standsFor reports whether a prefix may be given for a group that exists. An upgrade to version 3 rewrote a group's "scans"
// as "scans*", and the state does not say which groups those were. So any group from before version 4 takes both.
func (m *Machine) standsFor(text string, g *Group) bool {
	given, has := m.prefixOf(text), prefix.Parse(g.Prefix)
	return given == has || given.Stem == has.Stem && (!m.has(distinctGroups) || given.Whole && g.Index < m.notedFrom)
}

// checkConsumer keeps consumers and other workers to their own kind of pool.
func (p *pool) checkConsumer(r *pb.JoinPoolRequest) error {
	switch {
	case r.GetConsumer() == (p.group != nil):
		return nil
	case r.GetConsumer():
		return invalid("%q is a pool, and not a consumer group: use Work, or create a group", p.name)
	}
	return invalid("%q is a consumer group: use Consume, or join with `consumer` set", p.name)
}

// Group returns a consumer group that the key may join.
func (m *Machine) Group(key uint64, name string) (Group, error) {
	p, err := m.findPool(key, pb.Role_ROLE_WRITE, name)
	if err != nil {
		return Group{}, err
	}
	if p.group == nil {
		return Group{}, invalid("%q is a pool, and not a consumer group", name)
	}
	return *p.group, m.checkLending(key, p)
}

// GroupNamed returns a consumer group, which the caller must not change, or nil if there is none of that name.
func (ps *poolTable) GroupNamed(name string) *Group {
	if p := ps.poolsBy[name]; p != nil {
		return p.group
	}
	return nil
}

// Positions yields the cursor of each share of a consumer group, which must exist.
func (m *Machine) Positions(name string) iter.Seq[[]byte] {
	p := m.poolsBy[name]
	return func(yield func([]byte) bool) {
		for share := uint32(0); share < p.size && yield(m.Cursor(p.id(share))); share++ {
			continue
		}
	}
}

// holdsNoEvents says whether a shard is a block or a share.
func (ps *poolTable) holdsNoEvents(id wire.ShardID) bool {
	p, _ := ps.poolOf(id)
	return p != nil && (p.outer != nil || p.group != nil)
}

// savesOnServers says whether an extent is a group's shares, whose saves only set 0 takes, whatever their slots. They bring
// no events, and would otherwise wait for a storage set that is full or down, which the group may not even read.
func (m *Machine) savesOnServers(e *extent) bool {
	return m.has(savesOnServers) && e != nil && e.pool.group != nil
}
