package door

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestAFrameMayTakeAnyTimeWhileItArrives(t *testing.T) {
	r := newRig(t)
	c := r.greet()
	conn, frame := r.conns()[0], wire.AppendFrame(nil, wire.TypeProbe, make([]byte, 100_000))
	must(c.Write(frame[:20]))
	r.until("the door waits for the rest", func() bool { return conn.dropAt.Load() > helloBeats })
	for at := 20; at < 30; at++ {
		r.pass(frameBeats / 2)
		must(c.Write(frame[at : at+1]))
		c.expect(wire.TypeProbed) // which says that it is arriving
	}
}

func TestALargeFrameWaitsForRoomAndGivesItBack(t *testing.T) {
	r := newRig(t)
	large, small := r.greet(), r.greet()
	key := r.conns()[0].key.GetId()
	hog := must(r.door.frameRoom.take(t.Context(), key, maxArrivingPerKey))
	must(r.door.frameRoom.take(t.Context(), key+1, maxClientFrame))() // another key still has room

	go large.append(1, 600_000)
	small.append(1, 300_000)
	first := <-r.servers[0].Bundles
	r.servers[0].Store(first)
	small.expect(wire.TypeAcks)
	r.until("the large frame waits", func() bool {
		ctx, stop := context.WithTimeout(t.Context(), time.Millisecond)
		defer stop()
		_, err := r.door.frameRoom.take(ctx, key, 0) // which fails only behind a waiter
		return err != nil
	})
	if n := doortest.AppendsIn(first); n != 1 || len(r.servers[0].Bundles) > 0 {
		t.Fatalf("a large frame was read with no room for it")
	}
	hog()
	r.servers[0].Store(<-r.servers[0].Bundles)
	large.expect(wire.TypeAcks)

	must(large.Write(wire.AppendFrame(nil, wire.TypeAppends, make([]byte, 1<<20))[:500_000]))
	_ = large.Close()
	r.until("the client is gone", func() bool { return len(r.conns()) == 1 })
	if !r.door.frameRoom.all.TryAcquire(maxArriving) {
		t.Error("some room was not given back")
	}
}

func TestASilentSenderGivesUpItsRoomToOneThatWaits(t *testing.T) {
	r := newRig(t)
	silent := r.greet()
	conn := r.conns()[0]
	defer must(r.door.frameRoom.take(t.Context(), conn.key.GetId(), maxArrivingPerKey-1<<20))()
	must(silent.Write(wire.AppendFrame(nil, wire.TypeAppends, make([]byte, 600_000))[:sampleBytes])) // any more might be read after the beats have passed
	r.until("the door waits for the rest", func() bool { return conn.hasRoom.Load() && conn.dropAt.Load() > helloBeats })
	if r.pass(frameBeats / 4); conn.dropEarlierBy() != 0 {
		t.Fatal("it is to be dropped though nobody waits")
	}
	go r.greet().append(1, 600_000)
	r.until("the other's append is read", func() bool {
		r.door.onSecond(r.door.beats.Load())
		return len(r.servers[0].Bundles) > 0
	})
}

func TestASenderThatFallsSilentAtOnceKeepsNoRoom(t *testing.T) {
	r := newRig(t)
	silent := r.greet()
	conn := r.conns()[0]
	defer must(r.door.frameRoom.take(t.Context(), conn.key.GetId(), maxArrivingPerKey-1<<20))()
	must(silent.Write(wire.AppendFrame(nil, wire.TypeAppends, make([]byte, 600_000))[:100]))
	r.until("the door waits for the rest", func() bool { return conn.dropAt.Load() > helloBeats })
	go r.greet().append(1, 600_000)
	r.until("the other's append is read", func() bool { return len(r.servers[0].Bundles) > 0 })
}

func TestSlowSendersLeaveRoomForAQuickOneOfTheirKey(t *testing.T) {
	r := newRig(t)
	const size = 8 << 20 // the room that each takes
	frame := wire.AppendFrame(nil, wire.TypeAppends, make([]byte, 5<<20))
	var slow []*client
	for range maxArrivingPerKey / size {
		c := r.greet()
		must(c.Write(frame[:100]))
		slow = append(slow, c)
	}
	conns := r.conns()
	r.until("the door waits for the rest of each", func() bool {
		return !slices.ContainsFunc(conns, func(c *conn) bool { return c.dropAt.Load() <= helloBeats })
	})
	r.pass(2 * beatsPerSecond)
	for _, c := range slow {
		must(c.Write(frame[100 : sampleBytes+100]))
	}
	r.until("each has room or waits for it", func() bool {
		return len(slices.DeleteFunc(slices.Clone(conns), func(c *conn) bool { return c.hasRoom.Load() })) == int(r.door.frameRoom.waiting.Load())
	})
	go r.greet().append(1, 600_000)
	r.until("the quick one's append is read", func() bool { return len(r.servers[0].Bundles) > 0 })
}

func TestASenderThatTurnsSlowGivesWayToAQuickOne(t *testing.T) {
	r := newRig(t)
	slow, frame := r.greet(), wire.AppendFrame(nil, wire.TypeAppends, make([]byte, 600_000))
	conn := r.conns()[0]
	must(r.door.frameRoom.takeSlowly(t.Context(), conn.key.GetId(), maxSlowPerKey))
	must(r.door.frameRoom.take(t.Context(), conn.key.GetId(), maxArrivingPerKey-maxSlowPerKey-1<<20))
	must(slow.Write(frame[:sampleBytes]))
	r.until("it has room", conn.hasRoom.Load)
	go r.greet().append(1, 600_000)
	r.until("the quick one waits", func() bool { return !r.door.frameRoom.of(conn.key.GetId()).all.TryAcquire(0) })
	r.pass(paceBeats)
	must(slow.Write(frame[sampleBytes:][:100]))
	r.until("the quick one's append is read", func() bool { return len(r.servers[0].Bundles) > 0 })
}
