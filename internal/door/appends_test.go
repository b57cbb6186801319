package door

import (
	"testing"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func (c *client) probe(body []byte) wire.Probed {
	c.send(wire.TypeProbe, body)
	return wire.ParseProbed(c.expect(wire.TypeProbed))
}

func TestAProbeSaysWhetherTheDoorHoldsAppends(t *testing.T) {
	r := newRig(t)
	c, asking := r.greet(), wire.AppendProbe(nil)
	c.append(1, 100)
	if !c.probe(asking).HoldsAppends || c.probe(nil).HoldsAppends {
		t.Error("it must say so to a client that asks, and to no other")
	}
	r.servers[0].Store(<-r.servers[0].Bundles)
	if c.expect(wire.TypeAcks); c.probe(asking).HoldsAppends {
		t.Error("it holds an append that was answered")
	}
}

func TestAClientIsToldOfAnEntryThatIsOnItsWay(t *testing.T) {
	r := newRig(t)
	c, asking := r.greet(), wire.AppendProbe(nil)
	r.servers[0].Out.Send(wire.TypeCarrying, func(b []byte) []byte { return b })
	r.until("the door has heard of it", r.door.upstream.Carrying)
	if !c.probe(asking).Receiving || wire.ParseProbed(c.expect(wire.TypeProbed)).Receiving {
		t.Error("the client must be told, and then get its answer")
	}
	if r.door.upstream.OnBeat(beatsPerSecond); c.probe(asking).Receiving {
		t.Error("it is told so after the leader has stopped saying it")
	}
}

func TestNothingIsTakenBehindARefusedAppend(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	const frames = 70
	for i := range wire.Seq(frames) {
		c.append(1+i, 1<<20)
	}
	taken := frames - c.sync()[wire.Busy]
	store := func(count int) {
		for range count {
			leader.Store(<-leader.Bundles)
		}
		r.until("they are confirmed", func() bool {
			count -= c.sync()[wire.Stored]
			return count == 0
		})
	}
	store(taken - 1)
	if c.append(frames+1, 100); c.sync()[wire.Busy] != 1 {
		t.Fatal("the door took an append that follows a gap")
	}
	store(1)
	c.append(wire.Seq(taken+1), 100)
	store(1)
}

func TestBundlesThatArePackedSideBySideLeaveInOrder(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	const appends = 60
	go func() {
		for seq := range wire.Seq(appends) {
			c.append(1+seq, bundler.LargeBundle<<(seq%3))
		}
	}()
	for next := wire.Seq(1); next <= appends; {
		var b wire.Bundle
		e := <-leader.Bundles
		if err := b.Parse(e.Body); err != nil {
			t.Fatal(err)
		}
		for _, a := range b.Appends {
			if a.Seq != next {
				t.Fatalf("append %d came in the place of %d", a.Seq, next)
			}
			next++
		}
		leader.Store(e)
	}
}

func TestTheLastAppendOfALoadWaitsForNoAnswer(t *testing.T) {
	r := newRig(t)
	c := r.greet()
	for seq := range wire.Seq(2 * bundler.FewInFlight) {
		c.append(seq+1, 100)
		if n := doortest.AppendsIn(<-r.servers[0].Bundles); n != 1 {
			t.Fatalf("the bundle has %d appends", n)
		}
	}
}
