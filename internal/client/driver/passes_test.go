package driver

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// lossyPorts plays doors that take renewals and exchange passes, and open no path.
type lossyPorts struct {
	datagram.Issuer

	mu    sync.Mutex
	delay time.Duration
	lose  map[string]int // how many more answers of each kind
}

func (p *lossyPorts) answer(packet []byte) (kind string, reply []byte) {
	if r, err := p.Open(packet); err == nil {
		return "confirmation", r.Reply(wire.AppendMessage(nil, respond(&pb.Request{})))
	} else if e, err := p.Exchange(packet); err == nil {
		return "pass", e.Reply(nil)
	}
	return "notice", p.NoticeFor(packet, nil)
}

func (p *lossyPorts) serve(conn net.Conn) {
	for packet := make([]byte, datagram.MaxSize); ; {
		n, err := conn.Read(packet)
		if err != nil {
			return
		}
		kind, reply := p.answer(packet[:n])
		p.mu.Lock()
		if reply != nil && p.lose[kind] > 0 {
			p.lose[kind]--
		} else if reply != nil {
			time.AfterFunc(p.delay, func() { _, _ = conn.Write(reply) })
		}
		p.mu.Unlock()
	}
}

func (p *lossyPorts) set(delay time.Duration, lose map[string]int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.delay, p.lose = delay, lose
}

// A revocation takes three round trips to get over. Late answers have made the client patient by then.
func TestAWorkerWithOnlyDatagramsKeepsItsLeaseThroughARevocationAndLosses(t *testing.T) {
	repeat(t, 40, 3, 3, func(c *cluster) {
		p, given := new(lossyPorts), new(pb.Response)
		p.Learn(datagram.NewSecret(), true)
		p.LearnOwn(datagram.NewSecret(), 1)
		coded, _ := p.Refresh(nil, 0, new(datagram.Permit), 0)
		c.want(wire.ParseMessage(coded, given) == nil, "no pass")
		c.acquire()
		c.client.Lock()
		c.client.cfg.DialDatagrams = func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go p.serve(far)
			return near, nil
		}
		c.client.takePass(given.GetPass())
		c.client.Unlock()
		p.set(time.Second, nil)
		c.set(killed, c.all()...) // only for TCP
		time.Sleep(lease + rand.N(lease))

		c.client.Lock()
		c.client.Core.Doors().LateTimer(time.Second)
		c.client.Unlock()
		p.set(time.Millisecond, map[string]int{"notice": 3, "pass": 5, "confirmation": 4})
		p.Learn(datagram.NewSecretOf(1), true)
		lapse := c.lapse()
		c.want(lapse == 0, "it was suspended for %v", lapse)
	})
}
