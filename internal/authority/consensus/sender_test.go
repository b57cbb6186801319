package consensus

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/sys/wake"
)

// fullConn takes so many bytes without waiting. Any other write waits until open is closed.
type fullConn struct {
	net.Conn
	room  int
	open  chan struct{}
	taken bytes.Buffer
}

func (c *fullConn) WriteNow(p []byte) int {
	n, _ := c.taken.Write(p[:min(len(p), c.room)])
	c.room -= n
	return n
}

func (c *fullConn) Write(p []byte) (int, error) {
	if c.taken.Len() > 0 {
		<-c.open
	}
	return c.taken.Write(p)
}

func TestAFullConnectionBlocksNobodyAndKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messages = 100
		conn, s := &fullConn{room: 5000, open: make(chan struct{})}, &sender{node: &Node{disk: new(Disk)}, bell: wake.NewBell()}
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() { _ = s.serve(ctx, newOutgoing(conn, Message{Kind: KindHello})) })
		for i := range uint64(messages) {
			synctest.Wait()
			s.add(&Message{Kind: KindAppend, Index: i + 1, Entries: []*raftpb.Entry{newEntry(i+2, 1, raftpb.EntryNormal, make([]byte, 300))}})
			s.flush()
		}
		close(conn.open)
		synctest.Wait()
		stop()
		if serving.Wait(); conn.room != 0 {
			t.Errorf("callers left %d bytes of room unused", conn.room)
		}
		d := newDecoder(&conn.taken)
		for i := range uint64(messages + 1) {
			if m, err := d.decode(func(Kind, int) {}); err != nil || m.Index != i {
				t.Fatalf("message %d has index %d: %v", i, m.Index, err)
			}
		}
	})
}
