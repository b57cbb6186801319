package query

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/sys/turns"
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

// lagBasis is what the lags of a group's shares depend on, besides their positions.
type lagBasis struct {
	now, label int64
	noted      bool
	start      state.Start
}

func (r *Readers) lagBasisOf(m *state.Machine, group *state.Group) lagBasis {
	label, noted := m.HighestLabel()
	label = max(label, r.cfg.Clock.Wall().UnixMilli()) // no label tells how long the cluster has been quiet
	return lagBasis{m.ServiceTime().Milliseconds(), label, noted, group.Start()}
}

// lagOf returns the age of a share's saved position, in milliseconds. A share that has yet to read its first page is as far
// behind as the time that it starts from, or as the cluster is old, and never counts as caught up.
func (b lagBasis) lagOf(cursor []byte) uint64 {
	now := b.now
	if p := new(position); p.read(cursor) == nil {
		return uint64(max(now-p.oldestMilli(), 0))
	}
	start, sought := state.ParseStart(cursor)
	if !sought {
		start = b.start
	}
	lag := max(now-start.Time.Milliseconds(), 0)
	switch {
	case start.FromNow:
		return uint64(lag)
	case start.SinceUnixMilli != 0 && b.noted:
		lag = min(max(lag, b.label-start.SinceUnixMilli), now)
	default:
		lag = now
	}
	return uint64(max(lag, leastLag.Milliseconds()))
}

// A Viewer is like Server.View.
type Viewer func(func(*state.Machine) error) (uint64, error)

// ShareLags returns the lag of each share of a consumer group, or nil if there is no such group. It holds the
// state only to copy their positions, since every append waits meanwhile.
func (r *Readers) ShareLags(view Viewer, name string) (lags []uint64, err error) {
	var basis lagBasis
	var cursors [][]byte
	_, err = view(func(m *state.Machine) error {
		if group := m.GroupNamed(name); group != nil {
			basis = r.lagBasisOf(m, group)
			for cursor := range m.Positions(name) {
				cursors = append(cursors, bytes.Clone(cursor))
			}
		}
		return nil
	})
	for _, cursor := range cursors {
		lags = append(lags, basis.lagOf(cursor))
	}
	return lags, err
}

// AddLag fills in how far some pools are behind, if they are consumer groups or read an inbox. If ctx has a turn, other readers may go between them.
func (r *Readers) AddLag(ctx context.Context, view Viewer, pools []*pb.PoolInfo, reach Reach) error {
	for _, info := range pools {
		if info.GetSpec().GetGroup() == nil && info.GetSpec().GetPartitions() == 0 {
			continue
		} else if err := turns.Yield(ctx); err != nil {
			return err
		} else if info.GetSpec().GetGroup() == nil {
			backlogs, err := r.Backlogs(view, info.GetSpec().GetName(), reach)
			if info.Backlog, info.InboxPartitions = totalOf(backlogs), uint32(len(backlogs)); err == nil && len(backlogs) == 0 {
				_, err = view(func(m *state.Machine) error {
					info.InboxPartitions = uint32(len(m.Partitions(m.InboxReadBy(info.GetSpec().GetName()))))
					return nil
				})
			}
			if err != nil {
				return err
			}
			continue
		}
		lags, err := r.ShareLags(view, info.GetSpec().GetName())
		if err != nil {
			return err
		}
		info.LagMs = slices.Max(append(lags, 0))
	}
	return nil
}

// addShareLag fills in the lag of the shares among some shards.
func (r *Readers) addShareLag(m *state.Machine, shards ...*pb.ShardInfo) {
	for _, info := range shards {
		if group := m.GroupNamed(info.GetPool()); group != nil {
			info.LagMs = new(r.lagBasisOf(m, group).lagOf(info.GetCursor()))
		}
	}
}
