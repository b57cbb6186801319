package consensus

import (
	"testing"
	"time"
)

func TestAFollowerAppliesAsMuchOfAWriteAsFitsItsDisk(t *testing.T) {
	for name, then := range map[string]func(w *world, cramped *server){
		"and goes on":          func(*world, *server) {},
		"and restarts":         func(_ *world, s *server) { each([]*server{s}, (*server).kill, (*server).start) },
		"and loses power":      func(_ *world, s *server) { each([]*server{s}, (*server).losePower, (*server).start) },
		"and loses its leader": func(w *world, _ *server) { each([]*server{w.leader()}, (*server).kill, (*server).start) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3, 7)
			cramped := w.followers()[0]
			w.snapshotEvery = 1 << 40
			w.run(time.Second) // until it writes to a segment that was prepared
			cramped.syncTime = time.Hour
			w.run(time.Second)
			before := cramped.core.writer.current.last
			cramped.fs.SetFull(true)
			cramped.syncTime = ms
			w.run(time.Second)
			if c := cramped.core; c.writer.full == nil || cramped.applied <= before || cramped.applied != c.writer.synced ||
				w.leader().core.match(cramped.id) != c.writer.synced {
				t.Fatalf("from entry %d, it has synced to %d, applied to %d and acknowledged to %d: %v",
					before, c.writer.synced, cramped.applied, w.leader().core.match(cramped.id), c.writer.full)
			}
			cramped.fs.SetFull(false)
			then(w, cramped)
			w.settle()
		})
	}
}
