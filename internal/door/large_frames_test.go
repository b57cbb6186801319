package door

import (
	"context"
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

	large.append(1, 100_000)
	small.append(1, 100)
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
