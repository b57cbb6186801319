package query

import (
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// joinGroup fills in a request for a share of a consumer group. It returns the check of the caller's key, which must
// reach the group, or else the streams.
func (a Call) joinGroup(req *pb.FeedRequest) (group *state.Group, authorize func() error, err error) {
	if req.GetGroup() == "" {
		req.Prefix = resumedPrefix(req)
		authorize = func() error {
			_, err := a.server.View(func(m *state.Machine) error {
				return m.AuthorizePrefix(a.key, pb.Role_ROLE_READ, prefix.Parse(req.GetPrefix()))
			})
			return err
		}
		return nil, authorize, authorize()
	}
	if req.GetPrefix() != "" || req.GetParts() != 0 || req.GetFromNow() || req.GetBlockSplit() {
		return nil, nil, pb.Errorf(pb.Code_CODE_INVALID, "a consumer group supplies the feed's prefix, parts, split and from_now: leave them out")
	}
	group = new(state.Group)
	authorize = func() error {
		_, err := a.server.View(func(m *state.Machine) error { return refreshGroup(m, a.key, req.GetGroup(), group) })
		return err
	}
	err = authorize()
	req.Prefix, req.Parts = group.Prefix, group.Shares
	return group, authorize, err
}

// leastLag is the lag below which a share counts as caught up, since an idle consumer saves that often.
const leastLag = 3 * time.Second

// LagOf returns the age of a share's saved position, in milliseconds. A share that has yet to read its first page is as far
// behind as the time that it starts from, or as the cluster is old, and never counts as caught up.
func LagOf(m *state.Machine, group *state.Group, cursor []byte) uint64 {
	now := m.ServiceTime().Milliseconds()
	if p := new(position); p.read(cursor) == nil {
		return uint64(max(now-p.oldestMilli(), 0))
	}
	start, sought := state.ParseStart(cursor)
	if !sought {
		start = group.Start()
	}
	lag := max(now-start.Time.Milliseconds(), 0)
	switch label, noted := m.HighestLabel(); {
	case start.FromNow:
		return uint64(lag)
	case start.SinceUnixMilli != 0 && noted:
		lag = min(max(lag, label-start.SinceUnixMilli), now)
	default:
		lag = now
	}
	return uint64(max(lag, leastLag.Milliseconds()))
}

// AddLag fills in the lag of the consumer groups among some pools.
func AddLag(m *state.Machine, pools []*pb.PoolInfo) {
	for _, info := range pools {
		if group := m.GroupNamed(info.GetSpec().GetName()); group != nil {
			for cursor := range m.Positions(info.GetSpec().GetName()) {
				info.LagMs = max(info.LagMs, LagOf(m, group, cursor))
			}
		}
	}
}

// addShareLag fills in the lag of the shares among some shards.
func addShareLag(m *state.Machine, shards ...*pb.ShardInfo) {
	for _, info := range shards {
		if group := m.GroupNamed(info.GetPool()); group != nil {
			info.LagMs = new(LagOf(m, group, info.GetCursor()))
		}
	}
}
