package state

import (
	"math/bits"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Settle says whether a token has ended, and one past the last number that it stored, or 0 if it
// stored nothing. If older is set, the state no longer knows, and end is in the history store.
func (m *Machine) Settle(id wire.ShardID, token wire.Token) (ended bool, end wire.Seq, older bool) {
	switch sh := m.shard(id); {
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
