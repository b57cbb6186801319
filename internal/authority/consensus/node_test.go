package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/blob"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A cluster runs Nodes on loopback and real folders.
type cluster struct {
	t       testing.TB
	limits  Limits
	seeds   []*pb.Member
	hosts   []*host
	history sync.Map // index to digest
}

// A host is a machine. It keeps its port while its server is down, by hanging up on callers.
type host struct {
	cluster      *cluster
	member       *pb.Member
	dir, witness string
	clock        clock.Clock
	door         atomic.Pointer[door]
	app          atomic.Pointer[testApp] // nil while it is down
}

// door is the listener of one run.
type door struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
}

func (d *door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

func (d *door) Close() error {
	close(d.closed)
	return nil
}

func newCluster(t testing.TB, size int, limits Limits) *cluster {
	c := &cluster{t: t, limits: limits}
	for range size {
		c.seeds = append(c.seeds, c.newHost().member)
	}
	for _, h := range c.hosts {
		c.must(Found(disk.Dir(h.dir), nil, c.seeds, 1, func(w io.Writer) error { return binary.Write(w, le, uint32(0)) }))
		h.start()
	}
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) newHost() *host {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	h := &host{
		cluster: c, member: &pb.Member{Id: uint64(len(c.hosts) + 1), PeerAddr: l.Addr().String()},
		dir: c.t.TempDir(), witness: c.t.TempDir(), clock: clock.System{},
	}
	c.hosts = append(c.hosts, h)
	c.t.Cleanup(func() { h.kill(); l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			d := h.door.Load()
			if d == nil {
				conn.Close()
				continue
			}
			select {
			case d.conns <- conn:
			case <-d.closed:
				conn.Close()
			}
		}
	}()
	return h
}

func (h *host) start() {
	c := h.cluster
	a := &testApp{host: h, waiting: map[uint64]chan struct{}{}}
	a.net = transport.New(transport.Config{Cluster: "test", Self: h.member.Id})
	var err error
	a.Node, err = Start(Config{
		ID: h.member.Id, Seeds: c.seeds, FS: disk.Dir(h.dir), Witness: disk.Dir(h.witness),
		Net: a.net, Blobs: blob.New(a.net, h.clock), Clock: h.clock, App: a, Limits: c.limits,
	})
	c.must(err)
	d := &door{conns: make(chan net.Conn), closed: make(chan struct{})}
	a.net.Serve(d)
	h.door.Store(d)
	h.app.Store(a)
}

// kill stops a server without a handover.
func (h *host) kill() {
	if a := h.app.Swap(nil); a != nil {
		a.net.Close()
		a.cancel()
		if err := errors.Join(a.Stop(), a.Err()); err != nil {
			h.cluster.t.Error(err)
		}
	}
}

func (c *cluster) until(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			for _, a := range c.running() {
				c.t.Logf("%+v", a.Status())
			}
			c.t.Fatalf("waited in vain until %s", what)
		}
	}
}

func (c *cluster) running() (apps []*testApp) {
	for _, h := range c.hosts {
		if a := h.app.Load(); a != nil {
			apps = append(apps, a)
		}
	}
	return apps
}

func (c *cluster) findLeader() *testApp {
	for _, a := range c.running() {
		if a.leading.Load() {
			return a
		}
	}
	return nil
}

func (c *cluster) leader() (a *testApp) {
	c.t.Helper()
	c.until("there is a leader", func() bool { a = c.findLeader(); return a != nil })
	return a
}

// settle commits an entry, and waits until every running server has it and is well.
func (c *cluster) settle() {
	c.t.Helper()
	var index uint64
	c.until("an entry commits", func() bool { index = c.leader().submit(100); return index > 0 })
	c.until("all is well", func() bool {
		return !slices.ContainsFunc(c.running(), func(a *testApp) bool {
			s := a.Status()
			return s.Applied < index || s.Problem != "" || s.Role == "learner"
		})
	})
}

// load appends and reads until the test ends, and checks that no read misses a confirmed entry.
func (c *cluster) load() {
	var workers sync.WaitGroup
	hosts, ctx := slices.Clone(c.hosts), c.t.Context()
	for _, h := range slices.Repeat(hosts, 2) {
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				var confirmed uint64
				if a := (&cluster{hosts: hosts}).findLeader(); a != nil {
					confirmed = a.submit(5000)
				}
				if a := h.app.Load(); a != nil {
					if index, err := a.ReadIndex(ctx); err == nil && index < confirmed {
						c.t.Errorf("read at %d after %d was confirmed", index, confirmed)
					}
				}
			}
		})
	}
	c.t.Cleanup(workers.Wait)
}

type testApp struct {
	*Node
	host    *host
	net     *transport.Network
	leading atomic.Bool

	mu      sync.Mutex
	queue   [][]byte
	waiting map[uint64]chan struct{} // by the entry's first 8 bytes
	applied uint64
	digest  uint32
	large   []weak.Pointer[byte] // the applied entries of at least appendBytes
}

var submitted atomic.Uint64

// submit returns an index at which a new entry was committed, or zero if it cannot tell.
func (a *testApp) submit(size int) uint64 {
	id, data, done := submitted.Add(1), make([]byte, size), make(chan struct{})
	le.PutUint64(data, id)
	a.mu.Lock()
	a.queue, a.waiting[id] = append(a.queue, data), done
	a.mu.Unlock()
	a.Wake()
	select {
	case <-done:
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.applied
	case <-a.Done():
	case <-time.After(time.Second):
	}
	return 0
}

func (a *testApp) Propose(uint64, clock.Instant, time.Duration) (entries [][]byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entries, a.queue = a.queue, nil
	return entries
}

func (a *testApp) NeededAfter() uint64 { return math.MaxUint64 }

func (a *testApp) Changed(v View) { a.leading.Store(v.Leading) }

func (a *testApp) Apply(entries []Entry) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range entries {
		a.applied, a.digest = a.applied+1, crc32.Update(a.digest, castagnoli, e.Data)
		if len(e.Data) >= appendBytes {
			a.large = append(a.large, weak.Make(&e.Data[0]))
		}
		if digest, _ := a.host.cluster.history.LoadOrStore(e.Index, a.digest); digest != a.digest || e.Index != a.applied {
			a.host.cluster.t.Errorf("server %d has another history at entry %d", a.host.member.Id, e.Index)
		}
		if e.Data != nil && a.waiting[le.Uint64(e.Data)] != nil {
			close(a.waiting[le.Uint64(e.Data)])
			delete(a.waiting, le.Uint64(e.Data))
		}
	}
}

func (*testApp) Settled(uint64) {}

func (*testApp) Epochs() (epoch.Chain, string) { return nil, "" }

func (*testApp) BeginEpoch(*pb.History) [][]byte { return make([][]byte, EpochEntries) }

func (a *testApp) Restore(index uint64, state io.Reader) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.applied = index
	return binary.Read(state, le, &a.digest)
}

func (a *testApp) snapshot() error {
	a.mu.Lock()
	index, digest := a.applied, a.digest
	a.mu.Unlock()
	return a.SaveSnapshot(index, func(w io.Writer) error { return binary.Write(w, le, digest) })
}

var small = Limits{TailBytes: 32 << 10, KeepBytes: 128 << 10, SegmentBytes: 256 << 10}

func TestNodesSurviveFaultsUnderLoad(t *testing.T) {
	c := newCluster(t, 3, small)
	c.load()
	for _, meanwhile := range []func(h *host){
		func(*host) {},
		func(h *host) { c.must(os.RemoveAll(h.witness)) },
		func(h *host) { h.dir = t.TempDir() },
		func(*host) { // long enough for the log to move on
			from := c.leader().Status().Applied
			c.until("much is committed", func() bool { return c.leader().Status().Applied > from+200 })
			for _, a := range c.running() {
				c.must(a.snapshot())
			}
		},
		func(*host) {
			for _, h := range c.hosts {
				h.kill()
				c.must(os.RemoveAll(h.witness))
			}
		},
	} {
		c.settle()
		h := c.leader().host
		h.kill()
		meanwhile(h)
		for _, h := range c.hosts {
			if h.app.Load() == nil {
				h.start()
			}
		}
	}
	c.settle()
}

func TestNodesChangeMembersUnderLoad(t *testing.T) {
	c := newCluster(t, 1, small)
	c.settle()
	added := []*host{c.newHost(), c.newHost()}
	c.load()
	retry := func(f func(leader *testApp) error) {
		t.Helper()
		c.until("the leader agrees", func() bool { return f(c.leader()) == nil })
	}
	for _, h := range added {
		h.start() // its seeds name the first server only
		retry(func(a *testApp) error { return a.AddMember(t.Context(), h.member) })
		c.settle()
	}
	retry(func(a *testApp) error { return a.Transfer(t.Context(), 3) })
	retry(func(a *testApp) error { return a.RemoveMember(t.Context(), 1) })
	c.hosts[0].kill()
	c.settle()
	if s := c.leader().Status(); len(s.Members) != 2 || len(s.Match) != 2 {
		t.Errorf("%+v", s)
	}
}

// No clock moves, so only the handover can have chosen the next leader.
func TestStopHandsOver(t *testing.T) {
	c := newCluster(t, 3, small)
	c.settle()
	var manual clock.Manual
	for _, h := range c.hosts {
		h.kill()
		h.clock = &manual
		h.start()
	}
	c.until("all follow a leader", func() bool {
		manual.Advance(time.Millisecond)
		a := c.findLeader()
		return a != nil && !slices.ContainsFunc(c.hosts, func(h *host) bool { s := a.Status(); return s.Match[h.member.Id] != s.Last })
	})
	old := c.leader()
	c.must(old.Stop())
	if next := old.Status().Leader; next == 0 || next == old.host.member.Id {
		t.Errorf("it stopped with leader %d", next)
	}
	if _, err := old.ReadIndex(t.Context()); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("a read after Stop: %v", err)
	}
}

func TestNodeVouch(t *testing.T) {
	c := newCluster(t, 3, small)
	c.settle()
	for _, h := range c.hosts {
		h.kill()
	}
	c.must(os.RemoveAll(c.hosts[0].witness))
	c.hosts[0].start()
	c.hosts[1].start()
	a := c.hosts[0].app.Load()
	c.until("it says what it waits for", func() bool { return strings.Contains(a.Status().Problem, "waits for server 3") })
	c.must(a.Vouch(nil))
	c.settle()
}

func TestFoundRefusesBadInput(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	found := func(index uint64, members ...*pb.Member) error {
		return Found(dir, nil, members, index, func(io.Writer) error { return nil })
	}
	for i, err := range []error{found(1), found(0, member(1)), found(1, member(0)), found(1, member(1), member(1))} {
		if err == nil {
			t.Errorf("case %d was accepted", i)
		}
	}
	if first, second := found(1, member(1)), found(1, member(1)); first != nil || second == nil {
		t.Errorf("founding: %v; founding again: %v", first, second)
	}
}

func TestStopLeavesNoGoroutine(t *testing.T) {
	c := newCluster(t, 3, small)
	c.settle()
	for _, h := range c.hosts {
		h.kill()
	}
	c.until("the goroutines have ended", func() bool {
		stacks := make([]byte, 1<<20)
		all := string(stacks[:runtime.Stack(stacks, true)])
		return !strings.Contains(all, "consensus.(*Node)") && !strings.Contains(all, "consensus.(*sender)")
	})
}

// BenchmarkCommit runs three servers in one process, with each client waiting for its entry.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ clients, size int }{{1, 300}, {16, 300}, {16, 32 << 10}, {8, 1 << 20}} {
		b.Run(fmt.Sprintf("%dx%dB", load.clients, load.size), func(b *testing.B) {
			c := newCluster(b, 3, Limits{})
			c.settle()
			leader, waits := c.leader(), make([]time.Duration, b.N)
			var next atomic.Int64
			var clients sync.WaitGroup
			b.SetBytes(int64(load.size))
			b.ResetTimer()
			for range load.clients {
				clients.Go(func() {
					for i := next.Add(1); i <= int64(b.N); i = next.Add(1) {
						start := time.Now()
						leader.submit(load.size)
						waits[i-1] = time.Since(start)
					}
				})
			}
			clients.Wait()
			b.StopTimer()
			slices.Sort(waits)
			b.ReportMetric(float64(waits[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(waits[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}

func TestNodesForgetABurstThatAllHaveApplied(t *testing.T) {
	c := newCluster(t, 3, Limits{})
	c.until("a burst is applied", func() bool {
		a := c.leader()
		a.mu.Lock()
		if len(a.large) == 0 && len(a.queue) == 0 {
			a.queue = slices.Repeat([][]byte{make([]byte, appendBytes)}, 12)
		}
		a.mu.Unlock()
		c.settle()
		a.mu.Lock()
		defer a.mu.Unlock()
		return len(a.large) > 0
	})
	c.until("its entries are collected", func() bool {
		runtime.GC()
		return !slices.ContainsFunc(c.running(), func(a *testApp) bool {
			a.mu.Lock()
			defer a.mu.Unlock()
			return slices.ContainsFunc(a.large, func(p weak.Pointer[byte]) bool { return p.Value() != nil })
		})
	})
}
