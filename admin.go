package driftproof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/retention"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"google.golang.org/protobuf/proto"
)

// Admin groups the calls of operators. Each waits out failovers until its context ends, and may
// then still take effect, but never after a later call about the same rule, pool or members.
type Admin struct {
	client  *Client
	anyZone bool
	// recoveryFloor names the last recovery before Client.Admin, or is nil if the door was too old to say.
	recoveryFloor *uint64
}

// Admin returns the calls of operators. After a recovery, which may give numbers to other events, an Admin from before it gets ErrRefused
// from Trim, SkipEvent and a Seek to a cursor. So get a new one each time, before you learn the number.
func (c *Client) Admin() Admin { return Admin{client: c, recoveryFloor: c.finder.RecoveryFloor()} }

func (a Admin) do(ctx context.Context, r *pb.Request) error {
	_, err := a.command(ctx, r)
	return err
}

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
			SkipsTrimmed: p.SkipsTrimmed, CursorAge: millis(p.CursorAgeMs), Backlog: backlogOf(p.Backlog), Inbox: inboxInfoOf(p),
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

// Trim deletes a stream's events with numbers below before, and describes what is left.
// Numbers and tokens go on from where they were. A stream that has grown since a recovery or a restore needs TrimWithMark.
func (a Admin) Trim(ctx context.Context, shard string, before Seq) (ShardInfo, error) {
	return a.TrimWithMark(ctx, shard, before, "")
}

// TrimWithMark is Trim with the Event.Mark of the last event to delete. It returns ErrRefused if a recovery or a restore may have
// given that number to another event. The mark "any" leaves out that check, for a number that you have learnt since Client.Admin.
func (a Admin) TrimWithMark(ctx context.Context, shard string, before Seq, mark string) (ShardInfo, error) {
	if err := checkNames(shard); err != nil {
		return ShardInfo{}, err
	}
	reply, err := a.command(ctx, &pb.Request{Body: &pb.Request_Trim{Trim: &pb.TrimRequest{Shard: shard, Before: uint64(before), Mark: mark}}})
	return shardInfoOf(reply.GetShard()), err
}

// Retention limits each stream that it matches. An exact name wins, then the longest prefix.
type Retention struct {
	Name     string
	IsPrefix bool
	// MaxAge is counted in service time, so a jump of a wall clock deletes nothing. 0 means no limit.
	MaxAge time.Duration
	// MaxBytes of 0 means no limit.
	MaxBytes uint64
	// Ambiguous is set only in a list, on a rule for "scans*" that release 0.2.0 set as "scans". Until the rule is set again
	// under either name, a stream such as "scans-hr/7" loses only what its next rule would delete too. PutRetention refuses it.
	Ambiguous bool
}

// PutRetention sets a rule, or removes it if it has neither limit. A rule may come before its streams,
// so one that matches none is accepted, with a warning to Config.Logger.
func (a Admin) PutRetention(ctx context.Context, r Retention) error {
	if r.Name != "" || !r.IsPrefix {
		if err := checkNames(r.Name); err != nil {
			return err
		}
	}
	if r.MaxAge < 0 {
		return invalid(errors.New("a retention rule's age cannot be negative"))
	}
	if r.Ambiguous {
		return invalid(fmt.Errorf("the rule for %q is ambiguous: choose its name, with or without the last *, and clear Ambiguous", r.Name))
	}
	rule := &pb.RetentionRule{Name: r.Name, IsPrefix: r.IsPrefix, MaxAgeMs: uint64(ceilMillis(r.MaxAge)), MaxBytes: r.MaxBytes}
	if err := a.do(ctx, &pb.Request{Body: &pb.Request_PutRetention{PutRetention: rule}}); err != nil {
		return err
	}
	ask := func(query *pb.Request) (*pb.Response, error) { return a.client.call(ctx, query, 0) }
	if warning, _ := retention.Warning(rule, ask); warning != "" { // the rule is set, even if this fails
		a.client.config.Logger.Warn("driftproof: " + warning)
	}
	return nil
}

// Retention lists the rules.
func (a Admin) Retention(ctx context.Context) ([]Retention, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_ListRetention{ListRetention: &pb.ListRetentionRequest{}}}, 0)
	var rules []Retention
	for _, r := range reply.GetRetention().GetRules() {
		rules = append(rules, Retention{Name: r.Name, IsPrefix: r.IsPrefix, MaxAge: r.MaxAge(), MaxBytes: r.MaxBytes, Ambiguous: r.Ambiguous})
	}
	return rules, err
}

// Role says what a key may do. Each includes the ones before it.
type Role string

// The roles.
const (
	// RoleMonitor sees the status and the metrics, and no stream.
	RoleMonitor Role = "monitor"
	RoleRead    Role = "read"
	RoleWrite   Role = "write"
	RoleAdmin   Role = "admin"
)

var roles = map[Role]pb.Role{RoleMonitor: pb.Role_ROLE_MONITOR, RoleRead: pb.Role_ROLE_READ, RoleWrite: pb.Role_ROLE_WRITE, RoleAdmin: pb.Role_ROLE_ADMIN}

// Key describes an API key.
type Key struct {
	// ID is given by the service.
	ID   uint64
	Name string
	Role Role
	// Prefix limits the key to the shards and pools under it. "scans" and "scans/" both reach the pool "scans", and
	// not "scans-hr/1". "scans*" reaches every name that starts with "scans". Every prefix in this package has this meaning.
	Prefix string
	// Only an admin key with no prefix can give limits. Any other passes its own on to the keys that it creates.
	Limits KeyLimits
	// Streams counts those that it has created. It is given by the service.
	Streams uint64
}

func keyOf(k *pb.Key) Key {
	key := Key{ID: k.GetId(), Name: k.GetName(), Prefix: k.GetPrefix(), Limits: keyLimitsOf(k.GetLimits()), Streams: k.GetStreams()}
	for role, code := range roles {
		if code == k.GetRole() {
			key.Role = role
		}
	}
	return key
}

// CreateKey makes a key and returns it with its secret. The service keeps only a hash of the
// secret, so it cannot be shown again.
func (a Admin) CreateKey(ctx context.Context, k Key) (key Key, secret string, err error) {
	if err := errors.Join(checkNames(k.Name), checkPrefix(k.Prefix)); err != nil {
		return Key{}, "", err
	}
	role, ok := roles[k.Role]
	if !ok {
		return Key{}, "", invalid(fmt.Errorf("a role is read, write or admin, not %q", k.Role))
	}
	secret, hash := security.NewKey(a.client.Cluster())
	reply, err := a.command(ctx, &pb.Request{Body: &pb.Request_CreateKey{CreateKey: &pb.Key{
		Name: k.Name, Role: role, Prefix: k.Prefix, Hash: hash, Limits: k.Limits.message(),
	}}})
	if errors.Is(err, ErrUnauthenticated) && a.client.config.Key == "" {
		if first, ok := a.firstKey(ctx, secret); ok {
			return first, secret, nil
		}
	}
	if err != nil {
		return Key{}, "", err
	}
	return keyOf(reply.GetKey()), secret, nil
}

// firstKey returns the cluster's first key if this is its secret. Making that key locks out the client that
// made it. If the answer was then lost, only the secret can show what happened, and it must not be lost too.
func (a Admin) firstKey(ctx context.Context, secret string) (Key, bool) {
	config := a.client.config
	config.Key, config.Cluster = secret, a.client.Cluster()
	client, err := Dial(clock.NewContext(ctx, a.client.clock), config)
	if err != nil {
		return Key{}, false
	}
	defer client.Close()
	keys, err := client.Admin().Keys(ctx)
	if err != nil || len(keys) == 0 {
		return Key{}, false
	}
	return keys[0], true
}

// RevokeKey ends a key at once. It returns nil only when every server has saved that, so it waits for one that is down.
func (a Admin) RevokeKey(ctx context.Context, id uint64) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_RevokeKey{RevokeKey: &pb.RevokeKeyRequest{Id: id}}})
}

// Keys lists the keys.
func (a Admin) Keys(ctx context.Context) ([]Key, error) {
	const pageKeys = 1024
	var keys []Key
	for after := uint64(0); ; {
		reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_ListKeys{ListKeys: &pb.ListKeysRequest{AfterId: after, Limit: pageKeys}}}, 0)
		if err != nil {
			return nil, err
		}
		page := reply.GetKeys().GetKeys()
		if len(page) > 0 && page[0].GetId() <= after {
			return keys, nil // the server knows no pages, and has told them all
		}
		for _, k := range page {
			keys, after = append(keys, keyOf(k)), k.GetId()
		}
		if len(page) != pageKeys {
			return keys, nil
		}
	}
}

func fitsUint32(values ...int) bool {
	for _, v := range values {
		if v < 0 || uint64(v) > math.MaxUint32 {
			return false
		}
	}
	return true
}

func millis[N uint32 | uint64](ms N) time.Duration { return time.Duration(ms) * time.Millisecond }

// ceilMillis rounds up, so that a short duration does not become the zero that means "none".
func ceilMillis(d time.Duration) int64 {
	if d%time.Millisecond > 0 {
		return d.Milliseconds() + 1
	}
	return d.Milliseconds()
}

// command sends an administrative command. Every copy that reaches a door carries a stamp that was
// taken during this call, so none can undo a command that begins after the call has returned.
func (a Admin) command(ctx context.Context, r *pb.Request) (*pb.Response, error) {
	began := cmp.Or(a.recoveryFloor, a.client.finder.RecoveryFloor())
	for {
		reply, err := a.client.call(ctx, wire.StampRequestFor(r), 0)
		if err != nil {
			return nil, err
		}
		if wire.NamesNumber(r) && began != nil && reply.GetRecoveryFloor() > *began {
			return nil, public(wire.Lapsed())
		}
		stamped := proto.CloneOf(r)
		stamped.Stamp = reply.GetStamp().GetStamp()
		if reply, err = a.client.call(ctx, stamped, 0); pb.CodeOf(err) != pb.Code_CODE_SUPERSEDED {
			return reply, err
		}
	}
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
	return a.do(ctx, &pb.Request{Body: &pb.Request_Seek{Seek: to[0]}})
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

const erasurePoll = 250 * time.Millisecond

// Erasure is the progress of an erasure, which removes trimmed events from every disk and from the archive.
type Erasure struct {
	// Index is the log index at which it was asked for. It covers every event trimmed before then.
	Index uint64
	// Done says that they are gone.
	Done bool
	// Waiting says what the cluster is waiting for, unless it is done.
	Waiting []string
}

// Erase removes all events trimmed so far from every disk and from the archive, and returns when they are gone.
// That takes every node, so it waits for one that is down until that returns or is removed. Appends go on meanwhile,
// and the erasure goes on if ctx ends. Backups are not touched.
func (a Admin) Erase(ctx context.Context) error {
	e, err := a.BeginErasure(ctx)
	if err != nil {
		return err
	}
	return a.AwaitErasure(ctx, e.Index, nil)
}

// BeginErasure is Erase without the wait. If an erasure is under way, the new one begins when that has ended.
func (a Admin) BeginErasure(ctx context.Context) (Erasure, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Erase{Erase: &pb.EraseRequest{}}}, 0)
	return Erasure{Index: reply.GetErasure().GetIndex()}, err
}

// Erasure describes the latest erasure. Its Index is 0 if there never was one.
func (a Admin) Erasure(ctx context.Context) (Erasure, error) {
	e, err := a.getErasure(ctx)
	return Erasure{e.GetIndex(), e.GetIndex() != 0 && e.GetDone() == e.GetIndex(), e.GetWaiting()}, err
}

// AwaitErasure returns when the erasure of an index is done. It calls waiting, unless that is nil, with each answer until then.
func (a Admin) AwaitErasure(ctx context.Context, index uint64, waiting func([]string)) error {
	for {
		e, err := a.getErasure(ctx)
		switch {
		case err != nil || e.GetDone() >= index:
			return err
		case e.GetIndex() < index:
			return errors.New("driftproof: the cluster knows of no such erasure, as can happen after a vouch or a restore: erase again")
		case waiting != nil:
			waiting(e.GetWaiting())
		}
		if err := clock.Sleep(ctx, a.client.clock, erasurePoll); err != nil {
			return context.Cause(ctx)
		}
	}
}

func (a Admin) getErasure(ctx context.Context) (*pb.Erasure, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_GetErasure{GetErasure: &pb.GetErasureRequest{}}}, 0)
	return reply.GetErasure(), err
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

// KeyLimits hold an API key in check. A nil field leaves the limit as it is, or for a new key at its default.
type KeyLimits struct {
	// BytesPerSecond is how fast the key may append and publish through each door. Beyond that its writers wait, and keep
	// their leases. The default is 0, which means no limit.
	BytesPerSecond *uint64
	// MaxStreams is how many streams the key may ever create by acquiring new names. The default is 10 million.
	MaxStreams *uint64
}

func (l KeyLimits) message() *pb.KeyLimits {
	if l == (KeyLimits{}) {
		return nil
	}
	return &pb.KeyLimits{BytesPerSecond: l.BytesPerSecond, MaxStreams: l.MaxStreams}
}

func keyLimitsOf(l *pb.KeyLimits) KeyLimits {
	if l == nil {
		return KeyLimits{}
	}
	return KeyLimits{l.BytesPerSecond, l.MaxStreams}
}

// LimitKey changes a key's limits, also on its open connections. It takes an admin key with no prefix.
func (a Admin) LimitKey(ctx context.Context, id uint64, limits KeyLimits) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_LimitKey{LimitKey: &pb.LimitKeyRequest{Id: id, Limits: limits.message()}}})
}
