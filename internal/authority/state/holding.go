package state

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// holding is what one session has of one pool, or of the named shards.
type holding struct {
	session *session
	pool    *pool // nil for named shards
	member  bool  // the session is in the pool

	// since is when it joined, or when its probation ended. See probation.go.
	since       time.Duration
	onProbation bool
	// penalty lengthens the probation of a member whose handlers fail. See failing.go.
	penalty, failingUntil time.Duration
	// elsewhere is the weight of what its worker carries in other pools. See weights.go.
	elsewhere   int
	sparedUntil time.Duration // see turnover.go

	// shards are those that name the session as their holder, each at its pos. The first `kept` are
	// the ones in a kept phase. Load rebuilds both from the shards' records.
	shards []wire.ShardID
	kept   int
	// So many of the kept blocks are heavy, and have this weight together.
	heavy, weight int

	indexed                                                             indexKey // what the pool's indexes last saw
	leastLoadedAt, mostLoadedAt, probationAt, newcomerAt, filledFirstAt int
}

// holdingIn returns nil if the session has never joined the pool.
func (s *session) holdingIn(p *pool) *holding {
	for _, h := range s.holdings {
		if h.pool == p {
			return h
		}
	}
	return nil
}

// reserve makes room for n grants, so that a share costs two allocations.
func (h *holding) reserve(n int) {
	h.shards = slices.Grow(h.shards, n)
	h.session.log.changes = slices.Grow(h.session.log.changes, n)
}

// holdingOf returns the holding of a shard that is not vacant.
func (m *Machine) holdingOf(id wire.ShardID) *holding {
	sh := m.shard(id)
	if sh.byName() {
		return m.sessions[sh.holder].holdings[0]
	}
	p, _ := m.poolOf(id)
	return m.sessions[sh.holder].holdingIn(p)
}

// Holder returns the secret of the session that holds a shard, which must be held.
func (m *Machine) Holder(id wire.ShardID) wire.Secret {
	return m.sessions[m.shard(m.LeaseOf(id)).holder].secret
}

// setPhase is the only way in which a shard changes phase or holder. It returns the edited record.
func (m *Machine) setPhase(h *holding, id wire.ShardID, to phase) *shard {
	m.editSession(h.session)
	sh := m.editShard(id)
	from := sh.phase
	if from == vacant {
		sh.holder, sh.pos = h.session.id, uint32(len(h.shards))
		h.shards = append(h.shards, id)
	}
	switch {
	case to.kept() && !from.kept():
		m.moveTo(h, sh, h.kept)
		h.kept++
	case from.kept() && !to.kept():
		h.kept--
		m.moveTo(h, sh, h.kept)
	}
	if to == vacant {
		last := len(h.shards) - 1
		m.moveTo(h, sh, last)
		h.shards, sh.holder, sh.pos = h.shards[:last], 0, 0
	}
	sh.phase = to
	if h.pool == nil && (from == vacant || to == vacant) {
		if p, _ := m.poolOf(id); p != nil {
			m.markByName(p, sh, to != vacant)
		}
	}
	m.countPhase(h, id, from, to)
	m.out.Moved = append(m.out.Moved, id)
	m.out.Owners = m.out.Owners || from.writable() != to.writable()
	return sh
}

// moveTo swaps an edited shard with the one at pos.
func (m *Machine) moveTo(h *holding, sh *shard, pos int) {
	if int(sh.pos) != pos {
		m.editShard(h.shards[pos]).pos = sh.pos
		h.shards[pos], h.shards[sh.pos] = h.shards[sh.pos], h.shards[pos]
		sh.pos = uint32(pos)
	}
}

func (m *Machine) countPhase(h *holding, id wire.ShardID, from, to phase) {
	m.leases += one(to.writable()) - one(from.writable())
	if p, index := m.poolOf(id); p != nil {
		p.countPhase(index, from, to)
		p.followMark(h, index, from, to)
	}
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// grant starts a shard's next token. Nobody can still believe that they hold the last one.
func (m *Machine) grant(h *holding, id wire.ShardID) {
	sh := m.setPhase(h, id, held)
	saves := m.recordToken(&m.step, id, sh)
	if m.has(earlierTokenBits) && sh.token > m.grantsAbove() && saves == 0 {
		sh.earlier = sh.earlier.add(sh.last > sh.before)
	} else { // the tokens jump, the entry is one of version 1, or only the history has room for the answer
		sh.earlier = 0
	}
	sh.token, sh.before, sh.granted = max(sh.token, m.grantsAbove())+1, sh.last, m.seconds()
	m.totals.Grants++
	if sh.strikes == everywhere {
		m.setTimer(h.session, id, m.clock.now+curedAfter)
	}
	byName := sh.byName() || h.pool == nil && m.has(grantsByName) // a pool may adopt the shard before the worker has fetched this
	m.record(h.session, change{kind: pb.Change_KIND_GRANTED, shard: id, token: sh.token, next: sh.last + 1, cursor: string(m.cursors.get(sh)), byName: byName})
}

// recordToken gives the history what an edited shard's token has stored, before it is replaced. It returns the number of its saves.
func (m *Machine) recordToken(s *step, id wire.ShardID, sh *shard) uint64 {
	saves := m.Saves(id, sh.token)
	if saves > 0 {
		m.saves.at(uint32(id)).number = 0
	}
	if sh.last > sh.before || saves > 0 {
		m.recordEnded(s, wire.Range{Shard: id, Token: sh.token, First: sh.before + 1, End: sh.last + 1, Saves: saves})
	}
	return saves
}

func (m *Machine) seconds() uint32 { return uint32(m.clock.now / time.Second) }

// revoke ends a token at once. The holder may not hear of it, so the shard stays out of others' reach
// until the session's present deadline. Later renewals do not move that: their confirmations carry a
// version that includes this change, and extend nothing until the worker has applied it.
func (m *Machine) revoke(h *holding, id wire.ShardID) {
	sh := m.setPhase(h, id, revoked)
	m.totals.Revokes++
	m.record(h.session, change{kind: pb.Change_KIND_REVOKED, shard: id, token: sh.token})
	m.setTimer(h.session, id, m.deadline(h.session))
}

// free passes on a shard whose holder can no longer believe that it holds it.
func (m *Machine) free(h *holding, id wire.ShardID) {
	if h.pool != nil {
		m.returnToPool(h, id)
		return
	}
	m.vacate(h, id)
}

// vacate takes a shard from its holder, and serves its queue.
func (m *Machine) vacate(h *holding, id wire.ShardID) {
	m.setPhase(h, id, vacant)
	if m.waiters > 0 {
		m.grantToWaiter(id)
	}
}
