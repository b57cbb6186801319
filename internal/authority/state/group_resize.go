package state

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// Apply cannot read a feed's positions. So the leader works out those of a group's new shares, and they count only if the
// old ones are still the same. journal/deleting-pools.md has the options.

// CheckResize says why a consumer group cannot be resized now, or else returns a hash of its positions.
func (m *Machine) CheckResize(key uint64, r *pb.ResizeGroupRequest) (positions []byte, err error) {
	p, err := m.findPool(key, pb.Role_ROLE_ADMIN, r.GetName())
	if pb.CodeOf(err) == pb.Code_CODE_NOT_FOUND {
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no consumer group %q", r.GetName())
	} else if err != nil {
		return nil, err
	} else if p.group == nil {
		return nil, invalid("%q is not a consumer group", p.name)
	} else if err := m.checkLending(key, p); err != nil {
		return nil, err
	} else if r.GetShares() == 0 || r.GetShares() > maxShares {
		return nil, invalid("a consumer group has from 1 to %d shares, and not %d", maxShares, r.GetShares())
	}
	var all []byte
	for cursor := range m.Positions(p.name) {
		all = appendBytes(all, cursor)
	}
	if r.GetShares() != p.size && p.busy.count > 0 {
		return nil, refused("shares of %q are still held: pause the group, and wait until they have been released", p.name)
	}
	sum := sha256.Sum256(all)
	return sum[:], nil
}

func (m *Machine) splitCommand(key uint64, r *pb.SplitGroup) adminCommand {
	name := r.GetResize().GetName()
	return adminCommand{kind: "group-resize", name: name, follows: &subject{"pool", name}, marks: &subject{"seek", name},
		run:       func() (*pb.Response, error) { return nil, m.tryResize(key, r) },
		confirm:   func() (*pb.Response, error) { return nil, m.checkPoolAccess(key, pb.Role_ROLE_ADMIN, name) },
		overrides: func() bool { _, err := m.CheckResize(key, r.GetResize()); return err == nil }}
}

// resizePatience is how long a pause for a resize outlasts the last try, whose sender may have been killed.
const resizePatience = 15 * time.Second

func (p *pool) pausedForResize() bool { return p.group != nil && p.group.resumeAt != 0 }

func (p *pool) mustResume(now time.Duration) bool {
	return p.pausedForResize() && p.group.resumeAt <= now
}

// tryResize also ends a pause that is for it, or prolongs that.
func (m *Machine) tryResize(key uint64, r *pb.SplitGroup) error {
	err := m.splitGroup(key, r)
	switch p, denied := m.findPool(key, pb.Role_ROLE_ADMIN, r.GetResize().GetName()); {
	case denied != nil || !p.pausedForResize():
	case err == nil:
		m.enterState(p, pb.PoolState_POOL_STATE_ACTIVE)
	default:
		p.group.resumeAt = m.clock.now + resizePatience
	}
	return err
}

func (m *Machine) splitGroup(key uint64, r *pb.SplitGroup) error {
	positions, err := m.CheckResize(key, r.GetResize())
	if err != nil {
		return err
	}
	p, shares := m.poolsBy[r.GetResize().GetName()], r.GetResize().GetShares()
	earlier, _ := m.CursorsAfterResize(p.name)
	switch {
	case shares == p.size:
		return nil
	case !bytes.Equal(positions, r.GetOldPositions()):
		return superseded()
	case len(r.GetPositions()) != int(shares) || slices.ContainsFunc(r.GetPositions(), func(p []byte) bool { return len(p) > wire.MaxCursorBytes }):
		return invalid("a share of %q has no place in the log, as after a seek to a time: let it read a page first, or seek to the start", p.name)
	case shares < p.size:
		err = m.shrinkPool(p, shares)
	default:
		err = m.checkSize(p, &pb.PoolSpec{Name: p.name, Shards: shares}, 0)
	}
	if err != nil {
		return err
	}
	m.fixWidestRange(p)
	m.resize(p, shares, p.maxPerWorker)
	m.dropMarks(p, 0)
	for share, position := range r.GetPositions() {
		sh := m.editShard(p.id(uint32(share)))
		sh.token = max(sh.token, 1) // a snapshot has no record of a shard with no token
		m.setCursor(p.id(uint32(share)), sh, position)
		p.setStrikes(sh, 0)
	}
	if p.group.firstShares == 0 {
		p.group.firstShares = p.group.Shares
	}
	p.group.Shares, p.group.Earlier = shares, earlier
	return nil
}

// leastResizes are always remembered, which takes at most 2 MiB of cursors.
const leastResizes = 16

// CursorsAfterResize returns what a resize would leave in a group's Earlier, and what it would drop. It drops the resizes before
// the last leastResizes, once a group has more old cursors than it may have shares.
func (m *Machine) CursorsAfterResize(group string) (kept, dropped [][][]byte) {
	var present [][]byte
	for cursor := range m.Positions(group) {
		present = append(present, slices.Clone(cursor))
	}
	earlier, room := append([][][]byte{present}, m.poolsBy[group].group.Earlier...), maxShares
	for i, cursors := range earlier {
		if room -= len(cursors); room < 0 && (i >= leastResizes || !m.has(keptResizes)) {
			return earlier[:i], earlier[i:]
		}
	}
	return earlier, nil
}

// Resized says whether the group has another number of shares than at its creation.
func (g *Group) Resized() bool { return g.firstShares != 0 && g.firstShares != g.Shares }

func (ps *poolTable) appendResizes(b []byte) []byte {
	for _, p := range ps.pools {
		if p.group != nil {
			b = varint.Append(b, uint64(p.group.firstShares), uint64(len(p.group.Earlier)))
			for _, cursors := range p.group.Earlier {
				b = varint.Append(b, uint64(len(cursors)-1))
				for _, cursor := range cursors {
					b = appendBytes(b, cursor)
				}
			}
		}
	}
	return b
}

func (ld *loader) readResizes() {
	d := ld.from
	for _, p := range ld.pools {
		if p.group != nil {
			p.group.firstShares = uint32(d.upTo(maxShares))
			for range d.upTo(maxShares) {
				cursors := make([][]byte, 1+d.below(maxShares))
				for i := range cursors {
					cursors[i] = slices.Clone(d.bytes(wire.MaxCursorBytes))
				}
				p.group.Earlier = append(p.group.Earlier, cursors)
			}
		}
	}
}

func (ps *poolTable) appendResizePauses(b []byte) []byte {
	for _, p := range ps.pools {
		if p.group != nil && !p.active() {
			b = varint.Append(b, uint64(p.group.resumeAt))
		}
	}
	return b
}

func (ld *loader) readResizePauses() {
	for _, p := range ld.pools {
		if p.group != nil && !p.active() {
			p.group.resumeAt = ld.from.duration()
		}
	}
}
