package replica

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// startWithASet gives the stream "far" an event in a set of three other nodes.
func startWithASet(t *testing.T) *rig { return startWithPausableSet(t, new(sync.RWMutex)) }

// startWithPausableSet has node 11 send nothing while the lock is held.
func startWithPausableSet(t *testing.T, pause *sync.RWMutex) *rig {
	r := startAlone(t)
	r.addPausableSet(pause)
	r.changeSets(&pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_DRAIN, Set: new(uint32)})
	far := r.acquire("far")
	r.until("the set stores an event", func() bool { return r.append(far, 1, "scan") == wire.Stored })
	r.call(read("far"))
	return r
}

// otherNode is a storage node that is no server.
type otherNode struct{ stop func() }

func (r *rig) addSet() []otherNode { return r.addPausableSet(new(sync.RWMutex)) }

func (r *rig) addPausableSet(pause *sync.RWMutex) (nodes []otherNode) {
	add := &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_ADD}
	for id := uint64(11); id <= 13; id++ {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		if id == 11 {
			l = pausableListener{l, pause}
		}
		network := transport.New(transport.Config{Cluster: "test", Self: id})
		node := must(storage.Open(storage.Config{ID: id, FS: disk.Dir(r.t.TempDir()), Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler), Net: network}))
		stop := sync.OnceFunc(func() {
			_ = node.Close()
			network.Close()
		})
		r.t.Cleanup(stop)
		network.Serve(l)
		nodes, add.Nodes = append(nodes, otherNode{stop}), append(add.Nodes, &pb.StorageNode{Id: id, PeerAddr: l.Addr().String()})
	}
	r.changeSets(add)
	return nodes
}

func (r *rig) changeSets(change *pb.ChangeSetsRequest) {
	stamp := r.call(&pb.Request{Body: &pb.Request_TakeStamp{TakeStamp: &pb.StampRequest{}}}).GetStamp().GetStamp()
	r.call(&pb.Request{Stamp: stamp, Body: &pb.Request_ChangeSets{ChangeSets: change}})
}

type pausableListener struct {
	net.Listener
	pause *sync.RWMutex
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConn{conn, l.pause}, err
}

type pausableConn struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausableConn) Write(b []byte) (int, error) {
	c.pause.RLock()
	c.pause.RUnlock() //nolint:staticcheck // it only waits for the pause to end
	return c.Conn.Write(b)
}

func TestReadersLeaveASilentNodeAloneUntilItAnswersAgain(t *testing.T) {
	pause := new(sync.RWMutex)
	r := startWithPausableSet(t, pause)
	n := r.remoteNode(11)
	var brief, long atomic.Int32
	r.bent.Store(&bentHistory{beforeRead: func(ctx context.Context, _ wire.Seq) error {
		switch ctx.Value(hostKey{}) {
		case n.Impatient.(bentHost).Host:
			brief.Add(1)
		case n.Host.(bentHost).Host:
			long.Add(1)
		}
		return nil
	}})
	pause.Lock()
	resume := sync.OnceFunc(pause.Unlock)
	defer resume()
	readUntil := func(what string, holds func() bool) {
		r.until(what, func() bool { return len(r.call(read("far")).GetRead().GetEvents()) == 1 && holds() })
	}
	readUntil("the paused node is asked", func() bool { return brief.Load()+long.Load() > 0 })
	found := r.beats.Load()
	readUntil("a refusal would be forgotten", func() bool { return r.beats.Load() > found+2*controller.AvoidBeats })
	if brief.Load() != 1 || long.Load() != 0 {
		t.Errorf("the paused node held %d reads briefly and %d for long, want 1 and 0", brief.Load(), long.Load())
	}
	resume()
	readUntil("it is asked again", func() bool { return brief.Load() > 1 })
}

func TestACrowdOfReadersOfAnotherNodeWaitsAndIsNotRefused(t *testing.T) {
	r := startWithASet(t)
	var asking, refused atomic.Int32
	answer := make(chan struct{})
	r.bent.Store(&bentHistory{beforeRead: func(context.Context, wire.Seq) error {
		asking.Add(1)
		<-answer
		return nil
	}})
	var readers sync.WaitGroup
	for range 8 * turns.MaxAside {
		readers.Go(func() {
			if resp, err := r.door.Call(r.ctx, r.root, read("far")); err != nil || len(resp.GetRead().GetEvents()) != 1 {
				refused.Add(1)
			}
		})
	}
	r.until("the set has its fill of readers", func() bool { return asking.Load() >= query.AdmittedReaders || refused.Load() > 0 })
	held := asking.Load()
	close(answer)
	if readers.Wait(); refused.Load() > 0 || held > query.AdmittedReaders {
		t.Errorf("%d reads failed, and %d were at work at once", refused.Load(), held)
	}
}

func TestReadersPassOverANodeThatOwesAnAnswer(t *testing.T) {
	r := startWithASet(t)
	var paused atomic.Value
	var askedAgain atomic.Int32
	resume := make(chan struct{})
	r.bent.Store(&bentHistory{beforeRead: func(ctx context.Context, _ wire.Seq) error {
		if host := ctx.Value(hostKey{}); paused.CompareAndSwap(nil, host) {
			<-resume
		} else if host == paused.Load() {
			askedAgain.Add(1)
		}
		return nil
	}})
	var first sync.WaitGroup
	first.Go(func() { _, _ = r.try(r.root, read("far")) })
	r.until("a node is asked", func() bool { return paused.Load() != nil })
	for range 12 {
		r.call(read("far"))
	}
	close(resume)
	if first.Wait(); askedAgain.Load() > 0 {
		t.Errorf("%d reads went to the node that had not answered", askedAgain.Load())
	}
}

// remoteNode returns a node of the set that startWithASet adds.
func (r *rig) remoteNode(id uint64) *controller.Node {
	return r.controller.Nodes.Of(sets.Find(must(r.viewSets(r.raft.Load()))[1].GetMembers(), id))
}
