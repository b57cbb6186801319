package state

import (
	"cmp"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A pool with partitions is two pools. Its own shards hold the events, and are never granted. Its blocks are the
// shards of an inner pool, "<name>/block", which is dealt like any other and holds no events. So a block has one token
// and one cursor, and handing it on costs the same whatever its size. journal/blocks.md has the options.
const blocksSuffix = "/block"

// dealt returns the pool that workers join.
func (p *pool) dealt() *pool { return cmp.Or(p.inner, p) }

// named returns the pool that users know.
func (p *pool) named() *pool { return cmp.Or(p.outer, p) }

func (p *pool) setInner(inner *pool) { p.inner, inner.outer = inner, p }

// blockAt returns the pool of which a shard is a block, and the block's number. The pool is nil for any other shard.
func (ps *poolTable) blockAt(id wire.ShardID) (*pool, uint32) {
	if p, index := ps.poolOf(id); p != nil {
		return p.outer, index
	}
	return nil, 0
}

// InBlock returns the stream with an index in a block's pool, if it is one of that block's.
func (ps *poolTable) InBlock(block wire.ShardID, index uint32) (id wire.ShardID, ok bool) {
	p, number := ps.blockAt(block)
	if p == nil {
		return 0, false
	}
	if first, end := p.span(number); index < first || index >= end {
		return 0, false
	}
	return p.id(index), true
}

// LeaseOf returns the shard whose lease covers a stream: its block in a pool with partitions, or else itself.
func (ps *poolTable) LeaseOf(id wire.ShardID) wire.ShardID {
	if p, index := ps.poolOf(id); p != nil && p.inner != nil {
		return p.inner.id(index / p.block)
	}
	return id
}

// checkBlockAccess says why a key may not hold or revoke a shard of p, which may be nil. A block's lease covers
// streams with other names than its own, so the key must reach the whole pool.
func (m *Machine) checkBlockAccess(key uint64, role pb.Role, p *pool) error {
	if !m.has(poolReach) || p == nil || p.outer == nil {
		return nil
	}
	return m.checkPoolAccess(key, role, p.outer.name)
}

// holds says whether all of a save's parts are for a block. A nil pool holds none.
func (p *pool) holds(block uint32, s *wire.Save) bool {
	if p == nil {
		return false
	}
	first, end := p.span(block)
	for part := range s.Parts {
		if part.Index < first || part.Index >= end {
			return false
		}
	}
	return true
}

// blockOf returns the size of a spec's blocks, or 0 if it leaves that open.
func blockOf(spec *pb.PoolSpec) uint32 {
	if spec.GetInbox() != nil {
		return spec.GetShards()
	} else if spec.GetPartitions() == 0 {
		return spec.GetBlock()
	}
	return spec.GetShards() / spec.GetPartitions()
}

// checkPartitions is the part of checkSpec about partitions.
func (m *Machine) checkPartitions(p *pool, spec *pb.PoolSpec) error {
	name, n := spec.GetName(), spec.GetPartitions()
	switch {
	case p != nil && p.outer != nil:
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "the name %q belongs to the blocks of the pool %q: choose another", name, p.outer.name)
	case p != nil && p.inner != nil && n == 0:
		return invalid("the pool %q has %d partitions: give that number, or more to grow it by whole blocks", name, p.inner.size)
	case p != nil && p.inner == nil && n != 0:
		return invalid("the pool %q has no partitions, and that cannot change", name)
	case n == 0:
		return nil
	case spec.GetShards() < n || spec.GetShards()%n != 0:
		return invalid("%d shards cannot be split evenly over %d partitions", spec.GetShards(), n)
	case spec.GetBlock() != 0 && spec.GetBlock() != blockOf(spec):
		return invalid("%d shards over %d partitions make blocks of %d, not %d", spec.GetShards(), n, blockOf(spec), spec.GetBlock())
	case p != nil:
		return nil
	case len(name+blocksSuffix) > maxPoolName:
		return invalid("the name of a pool with partitions is at most %d bytes, and this one has %d", maxPoolName-len(blocksSuffix), len(name))
	}
	if _, _, taken := m.names.findStem(name + blocksSuffix); taken || m.poolsBy[name+blocksSuffix] != nil {
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "the pool %q would need the names under %q for its blocks, and they are in use: choose another name", name, name+blocksSuffix)
	}
	return nil
}

// checkJoin keeps a worker from being dealt what it cannot append to.
func (p *pool) checkJoin(r *pb.JoinPoolRequest) error {
	switch {
	case r.GetLeave():
		return nil
	case p.dealt().state == pb.PoolState_POOL_STATE_RETIRED:
		return p.errRetired()
	case p.group != nil || r.GetConsumer():
		return p.checkConsumer(r)
	case r.GetBlocks() == (p.inner != nil):
		return nil
	case r.GetBlocks():
		return invalid("the pool %q has no partitions, so it deals single shards: use Work, or create a pool with partitions", p.name)
	}
	return invalid("the pool %q has partitions, so it deals whole blocks: use WorkBlocks, or join with `blocks` set", p.name)
}

// partitionedInfo counts the inner pool's blocks as their shards.
func (p *pool) partitionedInfo() *pb.PoolInfo {
	info := p.inner.info()
	info.Spec.Name, info.Spec.Shards, info.Spec.Block, info.Spec.Partitions = p.name, p.size, p.block, p.inner.size
	info.Spec.MaxPerWorker = p.maxPerWorker
	for _, blocks := range []*uint32{&info.Held, &info.Recalling, &info.LeastPerWorker, &info.MostPerWorker} {
		*blocks *= p.block
	}
	return info
}

// checkBlocks follows the loading of a snapshot's pools.
func (ld *loader) checkBlocks() {
	for _, p := range ld.pools {
		ld.from.require(p.inner == nil && p.block <= maxBlock || p.inner != nil && p.outer == nil && p.inner.block == 1 &&
			uint64(p.inner.size)*uint64(p.block) == uint64(p.size), "a pool's blocks are not valid")
	}
}
