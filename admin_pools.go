package driftproof

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// Pool is a set of shards, named "<Name>/0" and up, that the service deals evenly to its workers.
type Pool struct {
	Name   string
	Shards int
	// Block is how many adjacent shards go to one worker together. 0 means 1. It cannot change.
	Block int
	// MaxPerWorker caps a worker's shards. 0 means no cap.
	MaxPerWorker int
	// RebalanceDelay is how long membership must be calm before shards are moved. 0 means the default.
	RebalanceDelay time.Duration
	// ByCount gives each worker the same number of shards, so that none ever moves for its load. It is off because a few busy
	// shards can then swamp one worker. Turn it on if a shard costs its worker the same however busy it is. See journal/dealing-by-load.md.
	ByCount bool
	// Partitions, if set, makes a pool for WorkBlocks: it has this many equal blocks, one for each partition
	// of a source. It must divide Shards. Such a pool grows by whole blocks.
	Partitions int
	// Adopt has a new pool take over the streams that have its shards' names, with their events, tokens and cursors.
	Adopt bool
	// StartPaused creates the pool paused. Neither this nor Adopt affects a pool that exists.
	StartPaused bool
}

// PoolInfo describes a pool.
type PoolInfo struct {
	Pool
	Workers int
	// Held counts the shards that have an owner, and Recalling those that are being handed on.
	// They drop a moment after a session ends, once its shards are swept. Describe does not lag.
	Held, Recalling               int
	LeastPerWorker, MostPerWorker int
	// Grants counts every grant since the pool was created.
	Grants uint64
	State  PoolState
	// OnProbation counts the workers that are dealt nothing for now, as their handlers fail or they may be crashing in a loop.
	OnProbation int
	// Failing counts the shards, blocks or shares whose handlers keep failing at each worker that was tried.
	Failing int
	// Group is set for a consumer group, and Lag is then the age of the oldest position that its shares have saved.
	Group *Group
	Lag   time.Duration
	// SkipsTrimmed says that the group always goes on past trimmed events. See Admin.SkipTrimmed.
	SkipsTrimmed bool
	// CursorAge, for a pool with partitions, is the greatest ShardInfo.CursorAge among its blocks.
	CursorAge time.Duration
	// Backlog, for a pool that reads an inbox, is that of all its blocks.
	Backlog Backlog
	// InboxPartitions is how many partitions that inbox has, or 0. A key that does not reach the inbox gets it too.
	InboxPartitions int
	// Inbox is set for an inbox.
	Inbox *InboxInfo
}

// PutPool creates a pool, or grows or changes one. Calling it twice changes nothing.
func (a Admin) PutPool(ctx context.Context, p Pool) error { return a.putPool(ctx, p, nil) }

func (a Admin) putPool(ctx context.Context, p Pool, group *pb.GroupSpec) error {
	if err := checkNames(p.Name); err != nil {
		return err
	}
	if !fitsUint32(p.Shards, p.Block, p.Partitions, p.MaxPerWorker, int(ceilMillis(p.RebalanceDelay))) {
		return invalid(fmt.Errorf("a setting of pool %q is negative or too large", p.Name))
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{
		Name: p.Name, Shards: uint32(p.Shards), Block: uint32(p.Block), MaxPerWorker: uint32(p.MaxPerWorker),
		RebalanceDelayMs: uint32(ceilMillis(p.RebalanceDelay)), Partitions: uint32(p.Partitions),
		ByCount: p.ByCount, Adopt: p.Adopt, StartPaused: p.StartPaused, Group: group,
	}}})
}

// Pool describes one pool, or returns ErrNotFound.
func (a Admin) Pool(ctx context.Context, name string) (PoolInfo, error) {
	if err := checkNames(name); err != nil {
		return PoolInfo{}, err
	}
	pools, err := a.pools(ctx, name)
	if err != nil {
		return PoolInfo{}, err
	}
	if len(pools) == 0 {
		return PoolInfo{}, &refusal{ErrNotFound, fmt.Sprintf("there is no pool %q", name)}
	}
	return pools[0], nil
}

// Pools describes every pool.
func (a Admin) Pools(ctx context.Context) ([]PoolInfo, error) { return a.pools(ctx, "") }

func (a Admin) pools(ctx context.Context, name string) ([]PoolInfo, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_ListPools{ListPools: &pb.ListPoolsRequest{Name: name}}}, 0)
	var pools []PoolInfo
	for _, p := range reply.GetPools().GetPools() {
		s := p.GetSpec()
		pools = append(pools, PoolInfo{
			Pool: Pool{Name: s.GetName(), Shards: int(s.GetShards()), Block: int(s.GetBlock()), ByCount: s.GetByCount(),
				MaxPerWorker: int(s.GetMaxPerWorker()), RebalanceDelay: millis(s.GetRebalanceDelayMs()), Partitions: int(s.GetPartitions())},
			Workers: int(p.Workers), Held: int(p.Held), Recalling: int(p.Recalling),
			LeastPerWorker: int(p.LeastPerWorker), MostPerWorker: int(p.MostPerWorker), Grants: p.Grants,
			State: poolStates[p.State], OnProbation: int(p.OnProbation), Failing: int(p.Failing), Lag: millis(p.LagMs),
			SkipsTrimmed: p.SkipsTrimmed, CursorAge: millis(p.CursorAgeMs), Backlog: backlogOf(p.Backlog), InboxPartitions: int(p.InboxPartitions), Inbox: inboxInfoOf(p),
		})
		if g, info := s.GetGroup(), &pools[len(pools)-1]; g != nil {
			info.Group = &Group{Name: info.Name, Prefix: g.Prefix, Shares: info.Shards, FromNow: g.FromNow,
				MaxPerWorker: info.MaxPerWorker, RebalanceDelay: info.RebalanceDelay, ByCount: info.ByCount}
		}
	}
	return pools, err
}

// Revoke ends the grant with this token, which Describe gives. Its writes stop at once, and the
// next grant waits until the old lease has run out.
func (a Admin) Revoke(ctx context.Context, shard string, token Token) error {
	if err := checkNames(shard); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Revoke{Revoke: &pb.RevokeRequest{Shard: shard, Token: uint64(token)}}})
}

// PoolState says whether a pool or a consumer group is dealt.
type PoolState string

// The states.
const (
	PoolActive  PoolState = "active"
	PoolPaused  PoolState = "paused"
	PoolRetired PoolState = "retired"
)

var poolStates = map[pb.PoolState]PoolState{
	pb.PoolState_POOL_STATE_ACTIVE: PoolActive, pb.PoolState_POOL_STATE_PAUSED: PoolPaused, pb.PoolState_POOL_STATE_RETIRED: PoolRetired,
}

// PausePool has a pool recall its shards and deal no more. Its workers stay, and wait. It does not wait for the shards
// to come back: PoolInfo.Held counts them. Meanwhile they can be acquired by name, to import events or to set a cursor.
func (a Admin) PausePool(ctx context.Context, name string) error {
	return a.setPoolState(ctx, name, pb.PoolState_POOL_STATE_PAUSED)
}

// ResumePool has a paused or retired pool deal again. A shard that is held by name is dealt once it has been released.
func (a Admin) ResumePool(ctx context.Context, name string) error {
	return a.setPoolState(ctx, name, pb.PoolState_POOL_STATE_ACTIVE)
}

// RetirePool is PausePool for a pool that is no longer wanted. No worker can join it, and the status page and the
// metrics leave it out. Its streams are kept, and can be read.
func (a Admin) RetirePool(ctx context.Context, name string) error {
	return a.setPoolState(ctx, name, pb.PoolState_POOL_STATE_RETIRED)
}

// DeletePool undoes PutPool. The pool gives back its name and its shards, and its cursors are dropped. The tokens of
// all later grants are above its own. It returns ErrRefused if the pool has ever stored an event, has workers, or has a shard that is held.
func (a Admin) DeletePool(ctx context.Context, name string) error {
	if err := checkNames(name); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_DeletePool{DeletePool: &pb.DeletePoolRequest{Name: name}}})
}

// ShrinkPool undoes a growth: the pool keeps its first shards, and gives back the rest as DeletePool does. It returns ErrRefused
// if one of those has ever stored an event, or is held, so pause the pool first.
func (a Admin) ShrinkPool(ctx context.Context, name string, shards int) error {
	if err := checkNames(name); err != nil {
		return err
	} else if !fitsUint32(shards) {
		return invalid(fmt.Errorf("a pool cannot keep %d shards", shards))
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_ShrinkPool{ShrinkPool: &pb.ShrinkPoolRequest{Name: name, Shards: uint32(shards)}}})
}

func (a Admin) setPoolState(ctx context.Context, name string, state pb.PoolState) error {
	if err := checkNames(name); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_SetPoolState{SetPoolState: &pb.SetPoolStateRequest{Name: name, State: state}}})
}

// SeekOptions says where Seek moves to. Set exactly one field.
type SeekOptions struct {
	// Start is the oldest kept event. A block or another shard is left with no cursor.
	Start bool
	// Since, for a group or a share, is the first event labelled with this time or a later one.
	Since time.Time
	// Now, for a group or a share, leaves out all events so far.
	Now bool
	// Cursor, for a block or another shard, is a position in its source.
	Cursor []byte
}

// Seek sets where the next holder begins, and revokes the present one. The name is that of a consumer group,
// a share ("billing/3"), a block ("scans/block/3") or another shard. It does not move a consumer that uses PagesFrom.
func (a Admin) Seek(ctx context.Context, name string, o SeekOptions) error {
	var to []*pb.SeekRequest
	if o.Start {
		to = append(to, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_Start{Start: &pb.Done{}}})
	}
	if !o.Since.IsZero() {
		to = append(to, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: o.Since.UnixMilli()}})
	}
	if o.Now {
		to = append(to, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_Now{Now: &pb.Done{}}})
	}
	if len(o.Cursor) > 0 {
		to = append(to, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_Cursor{Cursor: o.Cursor}})
	}
	if len(to) != 1 {
		return invalid(errors.New("a seek takes exactly one of Start, Since, Now and Cursor"))
	}
	if err := checkNames(name); err != nil {
		return err
	}
	_, err := a.forcible(ctx, &pb.Request{Body: &pb.Request_Seek{Seek: to[0]}}, &to[0].Force)
	return err
}

// SkipEvent has a consumer group's pages leave out one event, and list it in FeedPage.Missed. The event stays in its stream.
// A group remembers the latest 256 such events, until a Seek of the whole group.
func (a Admin) SkipEvent(ctx context.Context, group, shard string, seq Seq) error {
	if err := checkNames(shard); err != nil {
		return err
	}
	return a.skip(ctx, &pb.SkipRequest{Group: group, What: &pb.SkipRequest_Event_{Event: &pb.SkipRequest_Event{Shard: shard, Seq: uint64(seq)}}})
}

// SkipTrimmed lets a consumer group go on past the events that have been trimmed so far, as if its consumers had set
// PageOptions.SkipTrimmed. With always, later trims do not stop it either, until a call without.
func (a Admin) SkipTrimmed(ctx context.Context, group string, always bool) error {
	trimmed := pb.SkipRequest_TRIMMED_SO_FAR
	if always {
		trimmed = pb.SkipRequest_TRIMMED_ALWAYS
	}
	return a.skip(ctx, &pb.SkipRequest{Group: group, What: &pb.SkipRequest_Trimmed_{Trimmed: trimmed}})
}

func (a Admin) skip(ctx context.Context, r *pb.SkipRequest) error {
	if err := checkNames(r.GetGroup()); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Skip{Skip: r}})
}

// Peek returns the first event after a share's saved position, or nil if the share has caught up. It moves nothing.
// If trimmed events stop the share, the error is a *TrimmedError. It takes a key that may join the group.
func (a Admin) Peek(ctx context.Context, group string, share int) (*Event, error) {
	if !fitsUint32(share) {
		return nil, invalid(fmt.Errorf("there is no share %d: shares count from 0", share))
	}
	info, err := a.client.Describe(ctx, fmt.Sprintf("%s/%d", group, share))
	if err != nil {
		return nil, err
	}
	for page, err := range a.client.feed(ctx, &pb.FeedRequest{Group: group, Part: uint32(share), Position: info.Cursor, Limit: 1}, false, false, 0, nil) {
		if err != nil {
			return nil, err
		} else if len(page.Events) > 0 {
			return &page.Events[0], nil
		}
	}
	return nil, nil
}

// PoolWorkers says who has what of a pool or a consumer group.
type PoolWorkers struct {
	// Busiest has the workers, or the 1,000 busiest of them, the busiest first.
	Busiest []PoolWorker
	// Failing names the first 100 of those that PoolInfo.Failing counts.
	Failing []string
}

// PoolWorker is what one worker has of a pool.
type PoolWorker struct {
	Worker string
	Shards int
	// Load is in events a second over about the last 20 s, where each KiB counts as one more event. It is estimated from a sample.
	Load float64
}

// PoolWorkers describes the workers of one pool, or returns ErrNotFound. It costs the server far more than Pool does.
func (a Admin) PoolWorkers(ctx context.Context, name string) (workers PoolWorkers, err error) {
	if err := checkNames(name); err != nil {
		return workers, err
	}
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_ListPools{ListPools: &pb.ListPoolsRequest{Name: name, Workers: true}}}, 0)
	for _, p := range reply.GetPools().GetPools() {
		workers.Failing = p.GetFailingShards()
		for _, w := range p.GetBusiest() {
			workers.Busiest = append(workers.Busiest, PoolWorker{w.GetWorker(), int(w.GetShards()), w.GetLoad()})
		}
	}
	return workers, err
}

// HotShards has the ten shards that stored the most in the last 4 to 8 s, the hottest first.
type HotShards struct {
	ByEvents, ByBytes []HotShard
	// Hidden says that shards are left out, because the key may not read them.
	Hidden bool
}

// HotShard is one shard's traffic, as estimated from a sample.
type HotShard struct {
	Shard                           string
	EventsPerSecond, BytesPerSecond float64
	// Share is its part of the whole cluster's events, from 0 to 1.
	Share float64
}

// HotShards says which shards get the most events, and which the most bytes. Any key may ask.
func (a Admin) HotShards(ctx context.Context) (HotShards, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Activity{Activity: &pb.ActivityRequest{}}}, 0)
	activity := reply.GetActivity()
	if len(activity.GetHotShards()) > 0 && activity.GetHotShards()[0].GetEventsPerSecond() == 0 {
		return HotShards{}, &refusal{ErrRefused, "the server that answered does not measure the shards' rates: upgrade the cluster"}
	}
	return HotShards{hotShardsOf(activity.GetHotShards()), hotShardsOf(activity.GetHotShardsByBytes()), activity.GetHotShardsHidden()}, err
}

func hotShardsOf(coded []*pb.ActivityResponse_HotShard) (shards []HotShard) {
	for _, s := range coded {
		shards = append(shards, HotShard{s.GetShard(), s.GetEventsPerSecond(), s.GetBytesPerSecond(), s.GetShare()})
	}
	return shards
}
