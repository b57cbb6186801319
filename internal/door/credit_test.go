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

func TestCreditFallsWithABacklogAndThenDoubles(t *testing.T) {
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
	want("in the calm", send(), -1)

	const others = 31
	held := send()
	for range others {
		other := r.greet()
		if other.append(1, 1000<<10); other.sync()[wire.Busy] > 0 {
			t.Fatal("an append was refused")
		}
	}
	share := bundler.CreditBytes / (others + 1)
	want("with a backlog", held, share)
	for range others {
		leader.Store(<-leader.Bundles)
	}
	for credit := 2 * share; credit <= bundler.SharedBytes/(others+1); credit *= 2 {
		want("after it", send(), credit)
	}
	want("in the end", send(), -1)

	r.door.bundler.SetConnections(1)
	want("once the others have gone", send(), wire.MaxCredit)
}

func TestCreditIsCutBeforeAnyAnswerComes(t *testing.T) {
	r := newRig(t)
	c := r.greet()
	for seq := range wire.Seq(4) {
		c.append(1+seq, 1<<20)
	}
	c.sync()
	for range bundler.CreditBytes >> 20 {
		other := r.greet()
		other.append(1, 1<<20)
		other.sync()
	}
	c.append(5, 100)
	if credit := must(wire.ParseCredit(c.expect(wire.TypeCredit))); credit.Bytes > 1<<20 {
		t.Fatalf("the credit is %d", credit.Bytes)
	}
}

func TestInACrowdCreditFollowsUse(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	const crowd = 8 << 10
	r.door.bundler.SetConnections(crowd)
	answer := func(seq wire.Seq, size int) int {
		c.append(seq, size)
		leader.Store(<-leader.Bundles)
		return c.awaitAck()
	}
	credit := answer(1, 100)
	if credit != bundler.SharedBytes/crowd {
		t.Fatalf("a quiet connection has %d bytes of credit", credit)
	}
	for seq := range wire.Seq(5) {
		if credit *= 2; answer(2+seq, credit/2) != credit {
			t.Fatalf("the credit did not rise to %d", credit)
		}
	}
}

// A busy connection has little unanswered at the end of each burst, and needs its credit again for the next.
func TestABusyConnectionKeepsItsCreditBetweenBursts(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	r.door.bundler.SetConnections(8 << 10)
	const burst = 512 << 10
	credit := 0
	for seq, size := range []int{100, burst, 100} {
		c.append(wire.Seq(1+seq), size)
		leader.Store(<-leader.Bundles)
		if told := c.awaitAck(); told > 0 {
			credit = told
		}
	}
	if credit < burst {
		t.Fatalf("a connection that has just sent %d bytes has %d of credit", burst, credit)
	}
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
