package state

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

const (
	defaultListLimit = 1000
	maxListLimit     = 4096
	// maxListScan bounds the names that one page looks at, since appends wait meanwhile.
	maxListScan = 16384
)

// Query answers a request that needs only the state. It checks the key, and never waits.
func (m *Machine) Query(r *pb.Request) *pb.Response { return respond(m.query(r)) }

func (m *Machine) query(r *pb.Request) (*pb.Response, error) {
	key := r.GetKeyId()
	switch b := r.GetBody().(type) {
	case *pb.Request_Changes:
		return m.changes(key, b.Changes, maxChangesPerPage)
	case *pb.Request_Describe:
		return m.describe(key, b.Describe.GetShard())
	case *pb.Request_ListShards:
		return m.listShards(key, b.ListShards)
	case *pb.Request_ListPools:
		return m.listPools(key, b.ListPools.GetName())
	case *pb.Request_FindInbox:
		return m.findInbox(key, b.FindInbox)
	case *pb.Request_ListRetention:
		return m.listRetention(key)
	case *pb.Request_ListKeys:
		return m.listKeys(key, b.ListKeys)
	case *pb.Request_Authenticate:
		return m.authenticate(b.Authenticate.GetHash())
	}
	return nil, invalid("the request is not a query that this server knows")
}

// Changes is Query for at most so many of a session's changes.
func (m *Machine) Changes(key uint64, r *pb.ChangesRequest, limit int) *pb.Response {
	return respond(m.changes(key, r, limit))
}

func (m *Machine) changes(key uint64, r *pb.ChangesRequest, limit int) (*pb.Response, error) {
	// "Ended" is final, so a server that lags must not say it of a session that it has yet to hear of.
	if r.GetSession().GetOpened() > m.index {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this server has not yet heard of the session: ask again")
	}
	s, err := m.findSession(key, r.GetSession())
	if err != nil {
		return nil, err
	} else if s.unsent > 0 {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the session has not been renewed since a vouch: renew it, and ask again")
	}
	return &pb.Response{Body: &pb.Response_Update{Update: m.page(s, r.GetHave(), limit)}}, nil
}

func (m *Machine) describe(key uint64, name string) (*pb.Response, error) {
	if err := m.checkAccess(key, pb.Role_ROLE_READ, name); err != nil {
		return nil, err
	}
	if id, ok := m.Lookup(name); ok {
		return shardResponse(m.info(id)), nil
	}
	return shardResponse(&pb.ShardInfo{Shard: name, First: 1, Next: 1}), nil
}

func shardResponse(info *pb.ShardInfo) *pb.Response {
	return &pb.Response{Body: &pb.Response_Shard{Shard: info}}
}

func (m *Machine) info(id wire.ShardID) *pb.ShardInfo {
	sh := m.shard(m.LeaseOf(id))
	first, next := m.Bounds(id)
	info := &pb.ShardInfo{Shard: m.name(id), ShardId: uint32(id), Held: m.live(sh), Token: uint64(sh.token),
		First: uint64(first), Next: uint64(next), Waiters: uint32(len(m.queues[id]))}
	if sh.cursorLen > 0 {
		info.Cursor = bytes.Clone(m.cursors.get(sh))
	}
	if p, _ := m.poolOf(id); p != nil {
		info.Pool = p.named().name
		// An operator works out the first cursor of a paused pool's block from those of the streams that it has adopted.
		if own := m.shard(id); sh.cursorLen == 0 && own.cursorLen > 0 && !p.dealt().active() {
			info.Cursor = bytes.Clone(m.cursors.get(own))
		}
	}
	if p, block := m.blockAt(id); p != nil {
		info.CursorAgeMs = new(uint64(m.cursorAge(p, block).Milliseconds()))
	}
	if info.Held {
		s := m.sessions[sh.holder]
		info.Worker, info.ExpiresInMs = s.worker, uint32(max(m.deadline(s)-m.clock.now, 0).Milliseconds())
	}
	return info
}

// listShards shows a key with a prefix the part of the list that it reaches.
func (m *Machine) listShards(key uint64, r *pb.ListShardsRequest) (*pb.Response, error) {
	want := prefix.Parse(r.GetPrefix())
	if own := reachOf(m.key(key)); want.Includes(own) {
		want = own
	}
	if err := m.AuthorizePrefix(key, pb.Role_ROLE_READ, want); err != nil {
		return nil, err
	}
	var id wire.ShardID
	if page := r.GetPage(); len(page) == 4 {
		id = wire.ShardID(binary.LittleEndian.Uint32(page))
	} else if len(page) != 0 {
		return nil, invalid("the page is not one that an earlier reply gave")
	}
	limit := int(min(cmp.Or(r.GetLimit(), defaultListLimit), maxListLimit))
	list := &pb.ListShardsResponse{}
	var name []byte
	for scanned := 0; int(id) < m.shardCount; scanned++ {
		if id = skipSpare(m.spare, id); scanned == maxListScan || len(list.Shards) == limit {
			list.NextPage = binary.LittleEndian.AppendUint32(nil, uint32(id))
			break
		}
		if e := m.extentOf(id); e != nil && !want.Overlaps(e.pool.shardPrefix()) {
			id = e.id + wire.ShardID(e.count)
			continue
		}
		if name = m.AppendName(name[:0], id); prefix.Covers(want, name) {
			list.Shards = append(list.Shards, m.info(id))
		}
		id++
	}
	return &pb.Response{Body: &pb.Response_Shards{Shards: list}}, nil
}

func (m *Machine) listPools(key uint64, name string) (*pb.Response, error) {
	if name != "" {
		p, err := m.findPool(key, pb.Role_ROLE_READ, name)
		if err != nil {
			return nil, err
		}
		return poolsResponse([]*pb.PoolInfo{m.progressOf(p)}), nil
	}
	if _, err := m.useKey(key, pb.Role_ROLE_READ); err != nil {
		return nil, err
	}
	return poolsResponse(m.Pools(func(name string) bool { return m.checkPoolAccess(key, pb.Role_ROLE_READ, name) == nil })), nil
}

// Pools describes the pools and consumer groups whose names are wanted.
func (m *Machine) Pools(wanted func(name string) bool) (infos []*pb.PoolInfo) {
	for _, p := range m.pools {
		if p.outer == nil && wanted(p.name) {
			infos = append(infos, m.progressOf(p))
		}
	}
	return infos
}

func poolsResponse(infos []*pb.PoolInfo) *pb.Response {
	return &pb.Response{Body: &pb.Response_Pools{Pools: &pb.ListPoolsResponse{Pools: infos}}}
}

// PoolsUnder returns ascending pairs of a first and an end id, for the pools whose shards are all under a prefix.
func (m *Machine) PoolsUnder(want prefix.Prefix) (ranges []wire.ShardID) {
	for _, e := range m.extents {
		if want.Includes(e.pool.shardPrefix()) {
			ranges = append(ranges, e.id, e.id+wire.ShardID(e.count))
		}
	}
	return ranges
}

// Ranges returns ascending pairs of a first and an end id, which hold every shard under a prefix, or nil for no prefix.
func (m *Machine) Ranges(text string) []wire.ShardID {
	want := prefix.Parse(text)
	if want.Stem == "" {
		return nil
	}
	ranges, first := []wire.ShardID{}, wire.ShardID(0)
	endAt := func(end wire.ShardID) {
		if first < end {
			ranges = append(ranges, first, end)
		}
	}
	for _, e := range m.extents {
		if !want.Overlaps(e.pool.shardPrefix()) {
			endAt(e.id)
			first = e.id + wire.ShardID(e.count)
		}
	}
	endAt(wire.ShardID(m.shardCount))
	return ranges
}
