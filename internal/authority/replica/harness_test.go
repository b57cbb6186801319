package replica

import (
	"context"
	"crypto/sha256"
	"io"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/turns"
	"github.com/driftproof/driftproof/internal/version"
)

// rig is one replica behind its own door, on a disk and a clock that the test can bend.
type rig struct {
	*Replica
	t         *testing.T
	ctx       context.Context
	door      *door.Door
	root      *pb.Key
	low       atomic.Bool
	room      atomic.Uint64 // if set, the free space beside the reserve
	wallAhead atomic.Int64
	secrets   uint64
	bent      atomic.Pointer[bentHistory] // if set, stands before the node's history
	forApply  atomic.Pointer[func()]      // see betweenBatches
	// aroundPage, if set, is given the next reading of a feed's page from the node, and must call it.
	aroundPage atomic.Pointer[func(ctx context.Context, read func())]
}

type bentHost struct {
	storage.Host
	rig *rig
}

func (h bentHost) Set(set wire.SetID) storage.History {
	bent := h.rig.bent.Load()
	if h.rig.aroundPage.Load() != nil {
		return pagedHistory{h.Host.Set(set), h.rig}
	} else if bent == nil {
		return h.Host.Set(set)
	}
	return bentHistory{h.Host.Set(set), h.Host, bent.beforeRead}
}

type pagedHistory struct {
	storage.History
	rig *rig
}

func (h pagedHistory) Page(ctx context.Context, at storage.At, q storage.PageQuery, to storage.PageSink) (place *pb.FeedPlace, err error) {
	read := func() { place, err = h.History.Page(ctx, at, q, to) }
	if around := h.rig.aroundPage.Swap(nil); around != nil {
		(*around)(ctx, read)
	} else {
		read()
	}
	return place, err
}

// bentHistory has lost its bundles, and fails a read if beforeRead does.
type bentHistory struct {
	storage.History
	host       storage.Host // beforeRead finds it in its context, under hostKey
	beforeRead func(ctx context.Context, from wire.Seq) error
}

type hostKey struct{}

func (h bentHistory) Read(ctx context.Context, at storage.At, id wire.ShardID, from, end wire.Seq, last uint64, yield func(storage.Event) bool) error {
	if err := turns.Away(ctx, func() error { return h.beforeRead(context.WithValue(ctx, hostKey{}, h.host), from) }); err != nil {
		return err
	}
	return h.History.Read(ctx, at, id, from, end, last, yield)
}

func (bentHistory) Cursor(context.Context, storage.At, uint64, wire.ShardID, wire.Seq, wire.Seq) ([]byte, bool, error) {
	return nil, false, nil
}

type lowDisk struct {
	disk.FS
	low  *atomic.Bool
	room *atomic.Uint64
}

func (d lowDisk) Free() (uint64, error) {
	if d.low.Load() {
		return monitor.Reserve - 1, nil
	} else if room := d.room.Load(); room != 0 {
		return monitor.Reserve + room, nil
	}
	return monitor.BallastBelow, nil
}

type steppedClock struct {
	clock.System
	ahead    *atomic.Int64
	forApply *atomic.Pointer[func()]
}

func (c steppedClock) Now() clock.Instant {
	if c.forApply.Load() != nil {
		if stack := string(debug.Stack()); strings.Contains(stack, "consensus.(*Node).apply(") && !strings.Contains(stack, ".app.Apply(") {
			(*c.forApply.Swap(nil))()
		}
	}
	return c.System.Now()
}

// betweenBatches runs f in the goroutine that applies the log, which alone may replace the machine, when it next reads the clock between two jobs.
func (r *rig) betweenBatches(f func()) {
	done := make(chan struct{})
	r.forApply.Store(new(func() {
		defer close(done)
		r.mu.Lock()
		defer r.mu.Unlock()
		f()
	}))
	r.acquire("any-entry")
	<-done
}

func (c steppedClock) Wall() time.Time { return c.System.Wall().Add(time.Duration(c.ahead.Load())) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// key's secret is its name.
func key(name string, role pb.Role, prefix string) *pb.Key {
	hash := sha256.Sum256([]byte(name))
	return &pb.Key{Name: name, Role: role, Prefix: prefix, Hash: hash[:]}
}

var rootKey = key("root", pb.Role_ROLE_ADMIN, "")

// start runs server 1 of a new cluster. Any other members never start.
func start(t *testing.T, size uint64, keys ...*pb.Key) *rig {
	return startAmong(t, size, true, keys...)
}

// startAmong is start. Unless server 1 is a founder, its disk has the others' state from before it was added.
func startAmong(t *testing.T, size uint64, founder bool, keys ...*pb.Key) *rig {
	return startAs(t, version.This(), version.Newest, size, founder, keys...)
}

// startOld runs a lone server whose log is of version 3, as b4c77bc wrote it, until raise. It has no keys, since that version cannot log their bindings.
func startOld(t *testing.T) *rig {
	return startAs(t, version.Program{Oldest: version.First, Newest: version.Newest}, version.First, 1, true).serving("")
}

func (r *rig) raise() {
	must(0, r.commitVersion(r.ctx, r.raft.Load(), &pb.ClusterVersion{Version: version.Newest}))
}

func startAs(t *testing.T, program version.Program, at uint8, size uint64, founder bool, keys ...*pb.Key) *rig {
	t.Parallel()
	members := []*pb.Member{{Id: 1, PeerAddr: "self"}}
	for id := uint64(2); id <= size; id++ {
		members = append(members, &pb.Member{Id: id, PeerAddr: "no address"})
	}
	founders := members
	if !founder {
		founders = members[1:]
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	r := &rig{t: t, ctx: ctx}
	fs := lowDisk{disk.Dir(t.TempDir()), &r.low, &r.room}
	machine := state.New(&pb.Genesis{DriftPpm: 100_000, Keys: keys})
	machine.BeginAt(at)
	snapshot := machine.BeginSnapshot()
	witness := disk.Dir(t.TempDir())
	must(0, consensus.Found(fs, witness, founders, state.Origin, func(w io.Writer) (err error) {
		_, err = (&Replica{ctx: ctx}).stream(snapshot, w)
		return err
	}))
	clk, logger := steppedClock{ahead: &r.wallAhead, forApply: &r.forApply}, slog.New(slog.DiscardHandler)
	network := transport.New(transport.Config{Cluster: "test", Self: 1, SelfAddr: "self", Versions: version.NewTracker(program, at, nil)})
	t.Cleanup(network.Close)
	r.Replica = must(Start(Config{Cluster: "test", ID: 1, Seeds: members, FS: fs, Witness: witness, Net: network, Clock: clk, Logger: logger,
		wrap: func(h storage.Host) storage.Host { return bentHost{h, r} }}))
	t.Cleanup(func() { must(0, r.Stop()) })
	r.door = door.Start(door.Config{Cluster: "test", Server: 1, Seeds: members, Net: network, Clock: clk, Logger: logger})
	t.Cleanup(r.door.Close)
	return r
}

func startAlone(t *testing.T) *rig { return start(t, 1, rootKey).serving("root") }

func (r *rig) serving(secret string) *rig {
	r.until("it serves", func() bool { return r.door.Ready() == nil })
	r.until("its log has an epoch", func() bool { return r.version.Load() < version.V5 || r.epochs.named.Load() })
	r.root = must(r.door.Authenticate(r.ctx, secret))
	return r
}

func (r *rig) until(what string, holds func() bool) {
	r.t.Helper()
	for ; !holds(); time.Sleep(2 * time.Millisecond) {
		if r.ctx.Err() != nil {
			r.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// try asks again while the server is unavailable, as a client does.
func (r *rig) try(k *pb.Key, req *pb.Request) (*pb.Response, error) {
	for {
		if resp, err := r.door.Call(r.ctx, k, req); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE || r.ctx.Err() != nil {
			return resp, err
		}
	}
}

func (r *rig) call(req *pb.Request) *pb.Response {
	r.t.Helper()
	resp, err := r.try(r.root, req)
	if err != nil {
		r.t.Fatalf("%v: %v", req, err)
	}
	return resp
}

func (r *rig) createKey(k *pb.Key) *pb.Key {
	return r.call(&pb.Request{Body: &pb.Request_CreateKey{CreateKey: k}}).GetKey()
}

type lease struct {
	session *pb.Session
	grant   *pb.Change
}

// acquire takes a shard in a new session.
func (r *rig) acquire(shard string) lease {
	r.secrets++
	open := &pb.OpenSessionRequest{Secret: r.secrets, LeaseMs: uint32(wire.MaxLease.Milliseconds())}
	s := r.call(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: open}}).GetUpdate().GetSession()
	u := r.call(&pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Session: s, Counter: 1, Shards: []string{shard}}}})
	return lease{s, u.GetUpdate().GetChanges()[0]}
}

func (r *rig) renew(l lease) {
	r.t.Helper()
	if r.call(&pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: l.session, Number: 1}}}).GetUpdate().GetHoldMs() == 0 {
		r.t.Fatal("the renewal was not confirmed")
	}
}

func (r *rig) append(l lease, seq wire.Seq, events ...string) wire.Status {
	var data [][]byte
	for _, e := range events {
		data = append(data, []byte(e))
	}
	a := wire.Append{Secret: wire.Secret(l.session.Secret), Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token), Seq: seq}
	return must(r.door.Append(r.ctx, r.root, &door.Batch{Append: a, Events: data}))
}

func read(shard string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: shard}}}
}

func feed(f *pb.FeedRequest) *pb.Request { return &pb.Request{Body: &pb.Request_Feed{Feed: f}} }

func trim(shard string, before uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Trim{Trim: &pb.TrimRequest{Shard: shard, Before: before}}}
}
