package door

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

// awaitAck returns the credit that came with the next acks, or -1 if none did.
func (c *client) awaitAck() (credit int) {
	for credit = -1; ; {
		switch t, body, err := c.frames.Next(); must(t, err) {
		case wire.TypeCredit:
			credit = must(wire.ParseCredit(body)).Bytes
		case wire.TypeAcks:
			return credit
		}
	}
}

func TestCreditFallsWithABacklogAndIsBackWithItsEnd(t *testing.T) {
	r := newRigOn(t, doortest.Clock{Slowdown: 50}) // credit fades within seconds
	leader, c := r.servers[0], r.greet()
	var seq wire.Seq
	send := func(size int) wire.Entry {
		seq++
		c.append(seq, size)
		return <-leader.Bundles
	}
	want := func(when string, e wire.Entry, least, most int) {
		t.Helper()
		leader.Store(e)
		if got := c.awaitAck(); got < least || got > most {
			t.Fatalf("%s the credit is %d, want %d to %d", when, got, least, most)
		}
	}
	want("at first", send(100), 1, 65<<10)

	const others, size = 40, 1000 << 10
	share := bundler.Budget / others
	grow := func(what string) {
		doortest.Until(t, what, func() bool {
			leader.Store(send(size))
			return c.awaitAck() > 2*share
		})
	}
	grow("it has grown with use")
	held := send(size)
	for range others {
		other := r.greet()
		if other.append(1, size); other.sync()[wire.Busy] > 0 {
			t.Fatal("an append was refused")
		}
	}
	want("with a backlog", held, share, share)
	for range others {
		leader.Store(<-leader.Bundles)
	}
	grow("it is back")
}

func TestOnlyACrowdIsToldHowLongTheDoorHeldItsAppends(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	c.append(1, 100)
	leader.Store(<-leader.Bundles)
	c.expect(wire.TypeAcks)

	r.door.bundler.SetConnections(1000)
	began := time.Now()
	c.append(2, 100)
	bundle := <-leader.Bundles
	reached := time.Now()
	time.Sleep(time.Millisecond)
	atLeader := time.Since(reached).Truncate(time.Microsecond)
	leader.Store(bundle)
	if held := must(wire.ParseHeld(c.expect(wire.TypeHeld))); held < atLeader || held > time.Since(began) {
		t.Fatalf("the door says %v, and the leader alone took %v", held, atLeader)
	}
	c.expect(wire.TypeAcks)
}
