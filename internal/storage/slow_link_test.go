package storage

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// slowLink leads to a node at 64 KiB/s each way, so that a frame of 1 MiB takes 16 s.
type slowLink struct {
	*transport.Network
	node   *Node
	member *pb.SetMember
	dials  atomic.Int32
	// cut drops what is sent to the node.
	cut atomic.Bool
}

func newSlowLink(t *testing.T) *slowLink {
	config := transport.Config{Cluster: "test", Self: 1, SelfAddr: "self"}
	inner := transport.New(config)
	node, err := Open(Config{ID: 1, FS: newMem(1), Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler), Net: inner})
	must(t, err)
	l := &slowLink{Network: transport.New(config), node: node, member: &pb.SetMember{Id: 1, PeerAddr: "self", Incarnation: node.incarnation.Load()}}
	relay := func(to, from net.Conn, cut *atomic.Bool) {
		defer to.Close()
		for buf := make([]byte, 1<<10); ; {
			n, err := from.Read(buf)
			if time.Sleep(time.Duration(n) * time.Second / (64 << 10)); err == nil && !cut.Load() {
				_, err = to.Write(buf[:n])
			}
			if err != nil {
				return
			}
		}
	}
	for _, svc := range []transport.Service{transport.Bundles, transport.Ledger, transport.Storage} {
		l.Handle(svc, func(near net.Conn, _ uint64) {
			if far, err := inner.Dial(t.Context(), remote.Peer(l.member), svc); err == nil {
				l.dials.Add(1)
				go relay(far, near, &l.cut)
				relay(near, far, new(atomic.Bool))
			}
		})
	}
	t.Cleanup(func() {
		l.Close()
		inner.Close()
		must(t, node.Close())
		time.Sleep(time.Minute) // for the relays to drain
	})
	return l
}

func (l *slowLink) firstUpdate(verdicts ...*pb.Verdict) *pb.LedgerUpdate {
	return &pb.LedgerUpdate{State: &pb.SetState{Members: []*pb.SetMember{l.member}, Sealed: catalog.Origin},
		After: catalog.Origin, Through: catalog.Origin + uint64(len(verdicts)), Verdicts: verdicts}
}

// largestEvent returns an event that does not compress, and a verdict that holds it.
func largestEvent(t *testing.T) ([]byte, *pb.Verdict) {
	event := make([]byte, wire.MaxEventBytes)
	_, err := io.ReadFull(rand.NewChaCha8([32]byte{}), event)
	must(t, err)
	var b wire.BundleBuilder
	b.Add(&wire.Append{Token: 1, Seq: 1, Count: 1}, wire.AppendEvent(nil, event))
	return event, &pb.Verdict{Index: catalog.Origin + 1, Digest: 1, Body: b.AppendStored(nil)}
}

func TestALargeBundleCrossesASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSlowLink(t)
		l.node.UpdateLedger(l.firstUpdate())
		_, v := largestEvent(t)
		var receipts atomic.Int32
		link := remote.NewLink(l.Network, clock.System{}, l.member, remote.LinkEvents{Receipt: func(wire.BundleName, wire.Receipt) { receipts.Add(1) }})
		defer link.Close()
		synctest.Wait()
		link.Send(0, wire.BundleName{Count: 1}, v.GetBody())
		if time.Sleep(20 * time.Second); receipts.Load() != 1 || l.dials.Load() != 1 {
			t.Fatalf("%d receipts over %d connections", receipts.Load(), l.dials.Load())
		}
		link.Send(0, wire.BundleName{Count: 2}, v.GetBody())
		time.Sleep(time.Second)
		l.cut.Store(true)
		if time.Sleep(3 * remote.LinkTimeout); l.dials.Load() != 2 {
			t.Errorf("a connection that broke inside a frame was followed by %d", l.dials.Load()-1)
		}
	})
}

func TestALargeLedgerCrossesASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSlowLink(t)
		_, v := largestEvent(t)
		remote := Dial(l.Network, clock.System{}, l.member)
		defer remote.Close()
		remote.UpdateLedger(new(pb.LedgerUpdate)) // it connects
		synctest.Wait()
		remote.UpdateLedger(l.firstUpdate(v))
		if time.Sleep(20 * time.Second); l.dials.Load() != 1 {
			t.Errorf("it took %d connections", l.dials.Load())
		}
		must(t, l.node.Set(0).Await(t.Context(), At{v.GetIndex(), v.GetDigest()}))
	})
}

func TestLargeCallsAndAnswersCrossASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSlowLink(t)
		event, v := largestEvent(t)
		l.node.UpdateLedger(l.firstUpdate(v))
		remote, at := Dial(l.Network, clock.System{}, l.member), At{v.GetIndex(), v.GetDigest()}
		defer remote.Close()
		var got []byte
		must(t, remote.Set(0).Read(t.Context(), at, 0, 1, 2, at.Index, func(e Event) bool {
			got = e.Data
			return true
		}))
		if !slices.Equal(got, event) {
			t.Errorf("got %d other bytes", len(got))
		}
		large := PageQuery{Goal: at.Index, Ranges: slices.Repeat([]wire.ShardID{1 << 25}, 400_000)}
		_, err := remote.Set(0).Page(t.Context(), at, large, anySink{})
		must(t, err)

		time.AfterFunc(time.Second, func() { l.cut.Store(true) })
		if _, err := remote.Set(0).Page(t.Context(), at, large, anySink{}); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
			t.Errorf("a call over a link that broke inside its request gave %v", err)
		}
	})
}
