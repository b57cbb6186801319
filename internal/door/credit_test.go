package door

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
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
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	var seq wire.Seq
	send := func() wire.Entry {
		seq++
		c.append(seq, 100)
		return <-leader.Bundles
	}
	want := func(when string, e wire.Entry, credit int) {
		t.Helper()
		leader.Store(e)
		if got := c.awaitAck(); got != credit {
			t.Fatalf("%s the credit is %d, want %d", when, got, credit)
		}
	}
	want("at first", send(), wire.MaxCredit)
	want("in the calm", send(), wire.MaxCredit)

	const others = 40
	held := send()
	for range others {
		other := r.greet()
		if other.append(1, 1000<<10); other.sync()[wire.Busy] > 0 {
			t.Fatal("an append was refused")
		}
	}
	share := bundler.Budget / others
	want("with a backlog", held, share)
	for range others {
		leader.Store(<-leader.Bundles)
	}
	want("after it", send(), wire.MaxCredit)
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
