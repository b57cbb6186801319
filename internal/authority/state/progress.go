package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// A block's cursor means nothing to the service, so the only sign of a block that is stuck is how long ago it stored one.

// timeNewBlocks starts the ages of the blocks that were created since the last tick, or before the cluster had version 3.
func (m *Machine) timeNewBlocks() {
	for _, p := range m.pools {
		for m.has(cursorAges) && p.inner != nil && len(p.cursorTimes) < int(p.inner.size) {
			p.cursorTimes, p.cursorWriters = append(p.cursorTimes, m.clock.now), append(p.cursorWriters, "")
		}
	}
}

// noteCursor takes what blockAt returns for a shard whose cursor a key has stored.
func (m *Machine) noteCursor(p *pool, block uint32, key uint64) {
	if p != nil && int(block) < len(p.soughtBlocks) {
		p.soughtBlocks[block] = false
	}
	if p == nil || int(block) >= len(p.cursorTimes) {
		return
	}
	if p.cursorTimes[block] = m.clock.now; m.has(soughtInboxes) {
		writer := cmp.Or(m.key(key), &pb.Key{Prefix: p.name}) // a revoked key reached at least the pool
		p.cursorWriters[block] = cmp.Or(writer.GetPrefix(), "*")
	}
}

func (m *Machine) cursorAge(p *pool, block uint32) time.Duration {
	if int(block) >= len(p.cursorTimes) {
		return 0
	}
	return m.clock.now - p.cursorTimes[block]
}

// CursorAges returns the age of each block's cursor, if there is a pool of that name and it has partitions.
func (m *Machine) CursorAges(pool string) (ages []time.Duration) {
	if p := m.poolsBy[pool]; p != nil && p.inner != nil {
		ages = make([]time.Duration, p.inner.size)
		for block := range p.inner.size {
			ages[block] = m.cursorAge(p, block)
		}
	}
	return ages
}

// progressOf is a pool's info with the age of its oldest cursor, and what a group skips.
func (m *Machine) progressOf(p *pool) *pb.PoolInfo {
	info := p.info()
	if p.inner != nil && len(p.cursorTimes) > 0 {
		info.CursorAgeMs = uint64((m.clock.now - slices.Min(p.cursorTimes)).Milliseconds())
	}
	info.SkipsTrimmed = p.group != nil && p.group.trimsSkipped == everyTrim
	return info
}

// appendProgress adds to a snapshot's head the times of a pool's cursors, and what a group skips.
func (p *pool) appendProgress(b []byte) []byte {
	b = varint.Append(b, uint64(len(p.cursorTimes)))
	for _, t := range p.cursorTimes {
		b = varint.Append(b, uint64(t))
	}
	if g := p.group; g != nil {
		b = varint.Append(b, g.trimsSkipped, uint64(len(g.skipped)))
		for _, e := range g.skipped {
			b = varint.Append(b, uint64(e.shard), uint64(e.seq))
		}
	}
	return b
}

func (ld *loader) readProgress(p *pool) {
	d := ld.from
	for n := d.upTo(MaxShards); n > 0 && d.ok(); n-- {
		p.cursorTimes = append(p.cursorTimes, time.Duration(d.upTo(uint64(ld.clock.now))))
	}
	p.cursorWriters = make([]string, len(p.cursorTimes))
	if g := p.group; g != nil {
		g.trimsSkipped = d.any()
		for range d.upTo(maxSkipped) {
			g.skipped = append(g.skipped, eventID{wire.ShardID(d.below(ld.shardCount)), wire.Seq(d.count())})
		}
	}
}
