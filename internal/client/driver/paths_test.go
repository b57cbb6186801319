package driver

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// ports plays the doors' ends of paths, which store every append.
type ports struct {
	datagram.Issuer
	slow    atomic.Value // the address whose answers are late
	blocked atomic.Bool
	sockets atomic.Int32
}

func (c *cluster) startWithDatagrams() *ports {
	p, given := new(ports), new(pb.Response)
	p.Learn(datagram.NewSecret(), true)
	coded, _ := p.Refresh(nil, 0, new(datagram.Permit), 0)
	c.want(wire.ParseMessage(coded, given) == nil, "no pass")
	c.acquire()
	c.client.Lock()
	c.client.cfg.DialDatagrams = func(_ context.Context, addr string) (net.Conn, error) {
		near, far := net.Pipe()
		p.sockets.Add(1)
		go p.serve(far, addr)
		return near, nil
	}
	c.client.takePass(given.GetPass())
	c.client.Unlock()
	c.until(c.client.Core.UsesDatagrams)
	return p
}

func (p *ports) serve(conn net.Conn, addr string) {
	defer p.sockets.Add(-1)
	var path datagram.Path
	for packet := make([]byte, datagram.MaxSize); ; {
		n, err := conn.Read(packet)
		if err != nil {
			return
		} else if p.blocked.Load() {
			continue
		}
		var reply []byte
		if o, err := p.Opening(packet[:n]); err == nil && path == (datagram.Path{}) {
			path, reply, _ = o.Accept(datagram.NewKey(), 0)
		} else if request, ok := path.OpenAppends(packet[:n]); ok {
			reply = datagram.BeginReply(nil)
			for rest := request.Appends; len(rest) > 0; {
				var a wire.Append
				var tag uint32
				tag, _, rest, _ = wire.ParseTagged(rest, &a)
				reply = datagram.AppendFrame(reply, wire.TypeAcks, wire.Ack{Tag: tag, Shard: a.Shard, Token: a.Token, Seq: a.Seq, Status: wire.Stored}.AppendTo)
			}
			reply = path.SealReply(reply, 0)
		}
		var delay time.Duration
		if p.slow.Load() == addr {
			delay = 400 * time.Millisecond
		}
		time.AfterFunc(delay, func() { _, _ = conn.Write(reply) })
	}
}

func TestAClientThatHasStoppedKeepsNoSocket(t *testing.T) {
	repeat(t, 1, 3, 1, func(c *cluster) {
		p := c.startWithDatagrams()
		c.close()
		c.want(p.sockets.Load() == 0, "%d sockets are open", p.sockets.Load())
	})
}

func TestDatagramsDoNotReturnToADoorThatOnlyTheyReachSlowly(t *testing.T) {
	repeat(t, 3, 3, 1, func(c *cluster) {
		p := c.startWithDatagrams()
		p.slow.Store(c.door())
		c.append()
		for range 20 {
			time.Sleep(500 * time.Millisecond)
			took := c.append()
			c.want(took < 100*time.Millisecond, "an append took %v", took)
		}
		p.slow.Store("")
		for range 30 {
			time.Sleep(time.Second)
			c.append()
		}
		c.want(c.until(func() bool { return !c.client.Core.Rerouted() }) == 0, "they stayed away once it was quick")
	})
}

func TestAnOverloadedCrowdLeavesADoorThatAnswersOnlyProbesThoughNoDatagramFindsAnother(t *testing.T) {
	for _, is := range []condition{cutOff, stuck} {
		repeat(t, 3, 3, 1, func(c *cluster) {
			c.spread = 2 * wire.MinSpread
			c.startWithDatagrams().blocked.Store(true)
			c.change(func(d *door) { d.lag = 300 * time.Millisecond }, c.all()...)
			c.append()
			c.change(func(d *door) { d.lag = 0 }, c.all()...)
			c.set(is, c.door())
			took := c.append()
			c.want(took < 20*time.Second, "the append took %v", took)
		})
	}
}

func TestAPassFromAfterABarReplacesThePath(t *testing.T) {
	repeat(t, 1, 3, 1, func(c *cluster) {
		p, given := c.startWithDatagrams(), new(pb.Response)
		p.Learn(datagram.NewSecretOf(1), true)
		p.Age(2 * datagram.OutdatedFor)
		coded, _ := p.Refresh(nil, 0, new(datagram.Permit), 0)
		c.want(wire.ParseMessage(coded, given) == nil, "no pass")
		c.client.Lock()
		old := c.client.paths.link
		c.client.takePass(given.GetPass())
		c.client.Unlock()
		c.until(func() bool { return c.client.paths.link != nil && c.client.paths.link != old })
		c.append()
	})
}
