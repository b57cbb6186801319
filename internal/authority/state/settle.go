package state

import (
	"math/bits"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Settle says whether a token has ended, and one past the last number that it stored, or 0 if it
// stored nothing. If older is set, the state no longer knows, and end is in the history store.
//
// Deletions and recoveries free ids, so the token may be of an earlier shard with that id. Every grant of a later one
// has a higher token. Events that came with no grant of their own stream say nothing about a token.
func (m *Machine) Settle(id wire.ShardID, token wire.Token) (ended bool, end wire.Seq, older bool) {
	switch sh := m.shard(id); {
	case m.neverGranted(id, token):
		return !m.IsLive(m.LeaseOf(id), token), 0, false
	case token < sh.token:
		switch stored, storedSince, known := sh.earlier.look(sh.token - token); {
		case known && !stored:
			return true, 0, false
		case known && !storedSince:
			return true, sh.before + 1, false
		}
		return true, 0, true
	case token > sh.token:
		return token <= m.grantsAbove(), 0, false
	case sh.last == sh.before && m.Saves(id, token) == 0:
		return !m.live(sh), 0, false
	default:
		return !m.live(sh), sh.last + 1, false
	}
}

// neverGranted reports whether a shard got its events without a grant of its own, at the time of a token. An inbox's
// partition always does. A block's stream does, unless the token is from before the pool adopted it.
func (ps *poolTable) neverGranted(id wire.ShardID, token wire.Token) bool {
	p, _ := ps.poolOf(id)
	return p != nil && (p.inbox != nil || p.inner != nil && (token > p.adoptedToken || !ps.adopted(id)))
}

// MayBeOfEarlierShard reports whether a token is so old that its shard may have gone, with a deletion or a recovery.
func (m *Machine) MayBeOfEarlierShard(token wire.Token) bool {
	return token != 0 && token <= m.grantsAbove()
}

// Gone reports whether a token can only be of a shard that has gone, and of which no event is thus stored.
func (m *Machine) Gone(id wire.ShardID, token wire.Token) bool {
	return m.MayBeOfEarlierShard(token) && !m.exists(id)
}

// CheckGrant says why no grant can ever have had an id and a token.
func (m *Machine) CheckGrant(id wire.ShardID, token wire.Token) error {
	switch {
	case m.MayBeOfEarlierShard(token):
	case !m.exists(id):
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "no shard has the id %d", id)
	case m.neverGranted(id, token):
		return invalid("the shard with the id %d is part of a block or an inbox, and was never granted: give the id that the grant had", id)
	}
	return nil
}

// MayHaveLeftAPool reports whether a stream may once have been adopted by a pool that was then deleted. Nothing says
// in which set it was meanwhile. It stored no event there, but that set has the records of the tokens that were replaced then.
func (ps *poolTable) MayHaveLeftAPool(id wire.ShardID) bool {
	return ps.extentOf(id) == nil || ps.adopted(id)
}

// PrecedesADeletion narrows MayHaveLeftAPool for a token whose stream had events: it can have left a pool only if this holds.
func (ps *poolTable) PrecedesADeletion(token wire.Token) bool { return token <= ps.deletedToken }

// LatestRange returns the numbers that a shard's latest token has stored so far.
func (m *Machine) LatestRange(id wire.ShardID) wire.Range {
	sh := m.shard(id)
	return wire.Range{Shard: id, Token: sh.token, First: sh.before + 1, End: sh.last + 1}
}

// earlierTokens has a bit for each of up to seven tokens before a shard's latest, which says whether it
// stored anything. The lowest bit is the newest token's, and a set bit above the oldest marks the end.
//
// A fleet that returns from an outage asks about all its lost leases at once. This answers them from
// memory, where the history store would read a page of every run. See journal/zone-returns.md.
type earlierTokens uint8

// add notes the token that has just been replaced, and forgets the oldest if there is no room.
func (e earlierTokens) add(stored bool) earlierTokens {
	return max(e, 1)<<1 | e&0x80 | earlierTokens(one(stored))
}

// look tells of the token that is some grants before the latest, and of those between the two.
func (e earlierTokens) look(back wire.Token) (stored, storedSince, known bool) {
	if back >= wire.Token(bits.Len8(uint8(e))) {
		return false, false, false
	}
	bit := earlierTokens(1) << (back - 1)
	return e&bit != 0, e&(bit-1) != 0, true
}
