package datagram

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const issuersHolder = 5

func doorWithOwnSecret(own string, secrets ...[]byte) *Issuer {
	door := newDoor(secrets...)
	door.LearnOwn([]byte(own), issuersHolder)
	return door
}

// exchanger is a client with a pass and a spare. sent has what it sends to the door that issued them.
type exchanger struct {
	*Sender
	sent      chan []byte
	confirmed int
	exchanged *pb.Pass
}

func newExchanger(t testing.TB, door *Issuer) *exchanger {
	c := &exchanger{sent: make(chan []byte, 8)}
	c.Sender = NewSender(Config{Clock: clock.System{}, Answered: func(Renewal, *pb.Response) { c.confirmed++ },
		Exchanged: func(given *pb.Pass) { c.exchanged = given; c.SetPass(given) },
		Dial: func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				packet := make([]byte, MaxSize)
				if n, err := far.Read(packet); err == nil {
					c.sent <- packet[:n]
				}
			}()
			return near, nil
		}})
	t.Cleanup(c.Close)
	var r pb.Response
	coded, _ := door.Refresh(nil, keyID, &permit, 0)
	c.SetPass(must(&r, wire.ParseMessage(coded, &r)).GetPass())
	c.SetSpare(r.GetPass(), "issuer:1")
	return c
}

func TestOnlyItsIssuerExchangesASpare(t *testing.T) {
	before, after := NewSecret(), NewSecretOf(1)
	revoked := doorWithOwnSecret("revoked", before)
	c := newExchanger(t, doorWithOwnSecret("issuer", before))
	old, restarted := c.pass.sealRequest(renewal), doorWithOwnSecret("issuer", after)

	c.receive(nil, newDoor(after).NoticeFor(old, []uint64{9}))
	if c.receive(nil, must(revoked.Open(old)).Reply(confirmation(0))); c.confirmed > 0 || !c.Outdated() {
		t.Fatal("the client takes a revoked node's confirmation")
	}
	request := <-c.sent
	if _, err := revoked.Exchange(request); err == nil {
		t.Error("a revoked node can read the client's spare")
	}
	if _, err := restarted.Exchange(newExchanger(t, revoked).spare.request()); err == nil {
		t.Error("a door takes a spare that a revoked node has made")
	}
	e := must(restarted.Exchange(request))
	reply := e.Reply([]uint64{9})
	if c.receive(nil, reply); c.Outdated() || e.KeyID != keyID || e.Permit != permit || len(c.exchanged.GetRevoked()) != 1 {
		t.Fatalf("the exchange of %+v gave %v", e, c.exchanged)
	}
	if c.receive(nil, must(newDoor(after).Open(c.pass.sealRequest(renewal))).Reply(confirmation(0))); c.confirmed != 1 {
		t.Error("the new pass renews nothing")
	}
	c.spare.request()
	if c.openExchanged(reply) != nil {
		t.Error("an old reply serves for the next exchange")
	}
}

func TestASpareOfARevokedDoorIsNotExchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newExchanger(t, doorWithOwnSecret("issuer", NewSecret()))
		c.receive(nil, newDoor(NewSecretOf(1)).NoticeFor(c.pass.sealRequest(renewal), []uint64{1 << 63, issuersHolder}))
		if time.Sleep(time.Second); len(c.sent) > 0 || !c.Outdated() {
			t.Error("the client turns to the revoked door")
		}
	})
}

// FuzzExchange gives both ends packets of each kind that no key has sealed.
func FuzzExchange(f *testing.F) {
	door := doorWithOwnSecret("issuer", NewSecretOf(1))
	f.Add(issue(newDoor(NewSecret())).sealRequest(renewal))
	f.Add(make([]byte, exchangeSize-1-ticketSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		if notice := door.NoticeFor(input, make([]uint64, MaxSize)); len(notice) > amplification*len(input) {
			t.Fatalf("a notice of %d bytes for a packet of %d", len(notice), len(input))
		}
		c := newExchanger(t, door)
		if _, err := door.Exchange(append(c.spare.request()[:1+ticketSize:1+ticketSize], input...)); err == nil {
			t.Fatal("a door took an exchange that was not sealed")
		}
		c.receive(nil, append(Notice(c.pass.ticket, nil, 0), input...))
		if c.receive(nil, append([]byte{firstOfExchanged}, input...)); c.exchanged != nil {
			t.Fatal("a client took a pass that was not sealed")
		}
	})
}

// The Link may only be asking for a path, while the open one leads to a revoked door that must not get the credit.
func TestANoticeOnALinkIsFromThatLinksDoor(t *testing.T) {
	c := newExchanger(t, doorWithOwnSecret("issuer", NewSecret()))
	var from string
	c.config.Noticed = func(n Noticed) { from = n.Door }
	if (&Link{sender: c.Sender, Addr: "asked:1"}).take(Notice(c.pass.ticket, nil, 0)); from != "asked:1" {
		t.Errorf("the notice is from %q", from)
	}
}
