package consensus

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/version"
)

// slowConn reads about 200 kB a second, and counts them.
type slowConn struct {
	net.Conn
	read *atomic.Int64
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 20_000)])
	c.read.Add(int64(n))
	time.Sleep(time.Duration(n) * 5 * time.Microsecond)
	return n, err
}

func TestAnEntryThatIsStillArrivingIsNeitherGivenUpNorRepeated(t *testing.T) {
	t.Parallel()
	const size = 1 << 20 // over 5 s
	c := newCluster(t, 3, Limits{})
	var read atomic.Int64
	for _, a := range c.running() {
		c.must(a.net.Versions().Learn(version.Newest, ""))
		receive := a.receiver(transport.RaftBulk)
		a.net.Handle(transport.RaftBulk, transport.Striped(func(conn net.Conn, from uint64) { receive(slowConn{conn, &read}, from) }))
	}
	c.settle()
	for _, a := range c.running() {
		a.Node.mu.Lock()
		for _, r := range a.remotes {
			r.bulk.hangUp()
		}
		a.Node.mu.Unlock()
	}
	c.settle()

	leader := c.leader()
	before := leader.Status()
	leader.submit(size)
	carried := false
	c.until("the entry is committed", func() bool {
		carried = carried || leader.Carrying()
		return leader.Status().Commit > before.Last
	})
	if now := leader.Status(); now.Term != before.Term {
		t.Errorf("the term went from %d to %d", before.Term, now.Term)
	}
	if read.Load() > 2*size+size/4 || !carried {
		t.Errorf("the followers read %d bytes, and the leader was carrying: %v", read.Load(), carried)
	}
	c.until("the leader carries nothing", func() bool { return !leader.Carrying() })
}

func TestALargeEntryIsNotSentWithEachProbe(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	behind := w.followers()[0]
	w.load, behind.cut = 0, true
	w.run(10 * ms)
	w.load, w.entryBytes = 1, 2*arrivalPiece
	w.step()
	w.load = 0
	w.run(50 * ms)

	copies := 0
	w.route = func(_ *server, m *Message) *server {
		if m.To == behind.id && slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return len(e.Data) >= 2*arrivalPiece }) {
			copies++
			return nil // it is on its way for longer than this test lasts, and all later appends are behind it
		} else if m.To == behind.id && m.Kind == KindAppend && copies > 0 {
			return nil
		}
		return w.servers[m.To]
	}
	behind.cut = false
	w.load, w.entryBytes = 1, 100
	w.run(2 * time.Second)
	if copies != 1 {
		t.Errorf("it was sent %d times", copies)
	}
}

func TestALeaderGivesWayIfItsEntryAlwaysStartsAgain(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	w.carry(4<<20, func(*server) uint64 { return 50_000 }) // so the leader knows that the others' links are no better
	leader := w.leader()
	w.loseEntries(func(s *server) bool { return s == leader })
	arrive := func(seconds uint64) {
		for bytes := range seconds {
			for _, s := range w.followers() {
				s.core.Arriving(leader.id, KindAppend, (1+bytes)*arrivalPiece)
			}
			w.run(time.Second)
		}
	}
	if n := w.electionsIn(func() { arrive(20) }); n != 0 {
		t.Fatalf("there were %d elections while the entry arrived", n)
	}
	for range 10 {
		arrive(2)
	}
	if w.leader() == leader {
		t.Error("it still leads")
	}
}

func TestASupplyThatIsArrivingIsNotAskedForAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	s := w.followers()[0]
	wants := 0
	w.route = func(_ *server, m *Message) *server {
		if m.Kind == KindWant {
			wants++
			return nil
		}
		return w.servers[m.To]
	}
	w.load = 0
	w.run(100 * ms)
	s.core.Damaged([]wal.Damage{{First: s.applied, Last: s.applied}})
	w.until("it asks", func() bool { return wants > 0 })
	for range 50 {
		s.core.Arriving(s.core.repair.asked, KindSupply, arrivalPiece)
		w.run(200 * ms)
	}
	if wants != 1 {
		t.Errorf("it asked %d times", wants)
	}
	w.until("it asks again, once nothing arrives", func() bool { return wants > 1 })
}
