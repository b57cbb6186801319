package state

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// lastSave is what the state keeps of a shard's latest save. It lies apart from the shard's record, which appends fill.
type lastSave struct {
	// number counts the saves of the shard's latest token.
	number uint64
	// next is what the stream's next number was, or 0 if there never was a save.
	next wire.Seq
	sum  uint64
}

// Saves returns the number of a token's last save, if it is the shard's latest token, or else 0.
func (st *streams) Saves(id wire.ShardID, token wire.Token) uint64 {
	if st.shard(id).token != token {
		return 0
	}
	return st.saves.peek(uint32(id)).number
}

// LastSavedAt returns what the stream's next number was at its last save, under any token, or 0 if it never had one.
func (st *streams) LastSavedAt(id wire.ShardID) wire.Seq { return st.saves.peek(uint32(id)).next }

// IsLive reports whether a token may append to a shard.
func (m *Machine) IsLive(id wire.ShardID, token wire.Token) bool {
	sh := m.shard(id)
	return m.live(sh) && sh.token == token
}

// endGrant revokes a grant, if it is still live. Its door has seen an append under it pass the fence.
func (m *Machine) endGrant(lease *pb.LeaseRef) {
	if id := wire.ShardID(lease.GetShardId()); m.IsLive(id, wire.Token(lease.GetToken())) {
		m.revoke(m.holdingOf(id), id)
	}
}

// SavedAtEnd reports whether a save has replaced the cursor of the stream's last append.
func (st *streams) SavedAtEnd(id wire.ShardID) bool {
	return st.saves.peek(uint32(id)).next == st.shard(id).last+1
}

// save decides a save that has passed the fence, and is at a place in its bundle.
//
// A block's saves carry events, so each must follow the one before. Any other save only sets the cursor, so
// one that a later save or append has overtaken has nothing left to do, and counts as stored.
func (ap *appender) save(a *wire.Append, sh *shard, place int) wire.Status {
	m := ap.m
	s, err := a.Save()
	if err != nil {
		return wire.Conflict // doors let no such save through
	}
	last := m.saves.peek(uint32(a.Shard))
	shards, block := m.blockAt(a.Shard)
	switch {
	case s.HasParts() && !shards.holds(block, &s):
		return wire.Misplaced
	case s.Number == last.number && s.Sum != last.sum, s.Next <= sh.before:
		return wire.Conflict
	case s.Next > sh.last+1, shards != nil && s.Number > last.number+1:
		return wire.OutOfOrder
	case shards != nil && s.Number < last.number:
		return wire.Repeated
	case s.Next <= sh.last && sh.cursorLen == 0:
		return wire.Conflict // the append that overtook it had no cursor
	case s.Next <= sh.last || s.Number <= last.number:
		return wire.Stored
	case m.checkSnapshotCursor(m.sessions[sh.holder].key, a.Shard, s.Cursor) != nil:
		return wire.Conflict
	}
	m.setCursor(a.Shard, ap.editShard(a.Shard), s.Cursor)
	m.noteCursor(shards, block, m.sessions[sh.holder].key)
	*m.saves.at(uint32(a.Shard)) = lastSave{s.Number, s.Next, s.Sum}
	if s.HasParts() {
		ap.numberParts(shards, &s, a.Token, place)
	}
	return wire.Stored
}

// numberParts gives each part its stream's next numbers. The bundle lacks them, so they go in the verdict.
func (ap *appender) numberParts(p *pool, s *wire.Save, token wire.Token, place int) {
	m := ap.m
	ap.numbered = varint.Append(ap.numbered, uint64(place))
	for part := range s.Parts {
		id := p.id(part.Index)
		sh := ap.editShard(id)
		// This is the block's first event in an adopted stream. Version 2 took it to be so for the first tokens of
		// any block that was added later, and so recorded their ranges in pieces, one for each batch.
		if sh.token <= p.adoptedToken && (!m.has(wholeAdoptedRuns) || m.adopted(id)) {
			m.recordToken(ap.step, id, sh)
			sh.before, sh.earlier = sh.last, 0
		}
		ap.out.Parts = append(ap.out.Parts, wire.Append{Shard: id, Token: token, Seq: sh.last + 1, Count: part.Count, Size: part.Size})
		ap.numbered = varint.Append(ap.numbered, uint64(id), uint64(sh.last+1))
		sh.token, sh.last, sh.appended = token, sh.last+wire.Seq(part.Count), ap.index
		ap.totals.Events += uint64(part.Count)
	}
	ap.totals.Appends++
}
