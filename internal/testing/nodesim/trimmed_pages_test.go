package nodesim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestATrimWaitsOutPushedPagesAndNothingElse(t *testing.T) {
	const events, trimmedAt = 12, 6
	quick := func(s *setup) { // so that a trim takes less time than the reader may go unchecked
		s.Latency, s.Sync, s.WindowBytes, s.SnapshotBytes, s.PathTrouble = 100*time.Microsecond, 100*time.Microsecond, 1<<30, 1<<30, 0
	}
	tellWith(t, quick, func(w *world, _ dice) {
		ctx, leader := context.Background(), w.leader()
		writer, reader := w.cluster.connectTo(leader), w.cluster.connectTo(w.cluster.serversNow()[int(leader.id)%w.setup.Servers])
		l := w.acquire(writer, probeShard, time.Minute)
		for range events { // each fills a page
			_, err := l.Append(nil, make([]byte, driftproof.MaxEventBytes))
			w.must(err, "appending")
		}
		trim := func(before driftproof.Seq) (took time.Duration) {
			began := w.now()
			_, err := writer.Admin().Trim(ctx, probeShard, before)
			w.must(err, "trimming")
			return w.now() - began
		}
		w.sleep(time.Second)
		took := trim(2)
		w.assert(took < wire.PushUnchecked, "with no reader, a trim took %v", took)
		for e, err := range reader.Read(ctx, probeShard, driftproof.ReadOptions{}) {
			_, trimmed := errors.AsType[*driftproof.TrimmedError](err)
			w.assert(trimmed || err == nil && e.Seq <= trimmedAt, "event %d came after its trim, or the read gave %v", e.Seq, err)
			if e.Seq == trimmedAt {
				trim(events)
			}
		}
		w.sleep(wire.PushPatience + wire.PushKept + time.Second) // the server may wait for the reader first
		took = trim(events + 1)
		w.assert(took < wire.PushUnchecked, "long after the read, a trim took %v", took)
	})
}

// A server that is down may have pushed pages, so the trim waits.
func TestADoorWithAFrozenClockAnswersATrim(t *testing.T) {
	tellWith(t, func(s *setup) { s.Servers = 5 }, func(w *world, _ dice) {
		leader, servers := w.leader(), w.cluster.serversNow()
		frozen, down := servers[leader.id%5], servers[(leader.id+1)%5]
		c := w.cluster.connectTo(frozen)
		_, err := w.acquire(w.cluster.connectTo(leader), probeShard, time.Minute).Append(nil, []byte("a"))
		w.must(err, "appending")
		w.locked(func() { w.powerOff(down) })
		w.sleep(5 * time.Second)
		w.locked(func() { frozen.process.setClock(0, 0) })
		w.within("the trim", func() {
			_, err := c.Admin().Trim(context.Background(), probeShard, 2)
			w.must(err, "trimming")
		})
	})
}

// The door still takes the paused server for well, and asks it.
func TestADoorWithAFrozenClockAnswersATrimBesideASilentServer(t *testing.T) {
	tellWith(t, func(s *setup) { s.Servers = 5 }, func(w *world, _ dice) {
		leader, servers := w.leader(), w.cluster.serversNow()
		frozen, silent := servers[leader.id%5], servers[(leader.id+1)%5]
		c := w.cluster.connectTo(frozen)
		_, err := w.acquire(w.cluster.connectTo(leader), probeShard, time.Minute).Append(nil, []byte("a"))
		w.must(err, "appending")
		w.locked(func() { frozen.process.setClock(0, 0); silent.process.pauses++ })
		w.within("the trim", func() {
			_, err := c.Admin().Trim(context.Background(), probeShard, 2)
			w.must(err, "trimming")
		})
	})
}
