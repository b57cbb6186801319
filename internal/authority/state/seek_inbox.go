package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// judgeInboxSeek says why a block should not get a cursor. Its next holder could not tell: by then the partition may have grown past a
// mistyped number, and nothing says where the block had been.
func (m *Machine) judgeInboxSeek(key uint64, id wire.ShardID, cursor []byte) error {
	p, block := m.blockAt(id)
	to, ok := inbox.ParseCursor(cursor)
	if p == nil || !ok || to.Suffix == inbox.PastEnd || to.Handled == 0 { // no error advises "0+", which is the oldest kept event
		return nil
	}
	if at, _ := inbox.ParseCursor(m.Cursor(id)); to.Suffix == inbox.SkipsTrimmed && at.Names() && at.Handled > to.Handled {
		return refused("%s has gone on to event %d, so this seek would store the items of later events than %d again. "+
			"If the block still fails, take the seek from its latest error, and to go back all the same, add --force", m.name(id), at.Handled, to.Handled)
	}
	inboxes := m.inboxesMeantBy(key, p, to)
	has := func(in *pool) bool { return block >= in.size || wire.Seq(to.Handled) <= m.shard(in.id(block)).last }
	if len(inboxes) == 0 || slices.ContainsFunc(inboxes, has) {
		return nil
	}
	return refused("%d is past the end of the inbox's partition for %s, so the events up to there would be skipped as they come. "+
		"Check the number, or add --force if it is a position in another source", to.Handled, m.name(id))
}

// inboxesMeantBy returns the inboxes in which a pool's cursor may be a number. A pool that has yet to have a worker may read any that fits it.
func (m *Machine) inboxesMeantBy(key uint64, p *pool, c inbox.Cursor) (inboxes []*pool) {
	read := slices.Collect(m.InboxesReadBy(p.name))
	for _, in := range m.pools {
		if in.inbox == nil {
			continue
		}
		isRead, reached := slices.Contains(read, in.name), m.Authorize(key, pb.Role_ROLE_READ, in.name+"/") == nil
		switch {
		case c.Names() && in.inbox.sum != c.Sum():
		case isRead, reached && c.Names(), reached && len(read) == 0 && p.inner.grants == 0 && in.size == p.inner.size:
			inboxes = append(inboxes, in)
		}
	}
	return inboxes
}

// noteSoughtBlock takes what blockAt returns. A seek can store the same bytes as a worker, and only a worker's may let events be deleted.
// No partition has a higher number than maxBlock.
func (m *Machine) noteSoughtBlock(p *pool, block uint32) {
	if m.has(notedSeeks) && p != nil && block < maxBlock {
		p.setSought(block)
	}
}

func (p *pool) setSought(block uint32) {
	p.soughtBlocks = append(p.soughtBlocks, make([]bool, max(int(block)+1-len(p.soughtBlocks), 0))...)
	p.soughtBlocks[block] = true
}

// SoughtBlocks returns, in order, the blocks of a pool whose holders have stored no cursor since a seek.
func (ps *poolTable) SoughtBlocks(pool string) (blocks []int) {
	if p := ps.poolsBy[pool]; p != nil {
		for block, sought := range p.soughtBlocks {
			if sought {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

func (m *Machine) appendSoughtBlocks(b []byte) []byte {
	for _, p := range m.pools {
		if p.inner != nil {
			blocks := m.SoughtBlocks(p.name)
			b = varint.Append(b, uint64(len(blocks)))
			for _, block := range blocks {
				b = varint.Append(b, uint64(block))
			}
		}
	}
	return b
}

func (ld *loader) readSoughtBlocks() {
	for _, p := range ld.pools {
		if p.inner != nil {
			for range ld.from.upTo(maxBlock) {
				p.setSought(uint32(ld.from.below(maxBlock)))
			}
		}
	}
}
