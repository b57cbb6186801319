package bundler

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A worker has a backlog that grows at a steady rate, over some shards.
type worker struct {
	pace.Sender
	share
	door                             *core
	shards, perStep, backlog, stored int
}

// A flight is what a worker has sent at once.
type flight struct {
	from *worker
	cost int
	trip wire.Trip
	at   clock.Instant
}

// surge has doors' cores between workers that obey them and a service that stores so much in each step.
type surge struct {
	doors   [4]core
	workers []*worker
	queue   []flight
	now     clock.Instant
	room    int
	held    time.Duration
}

const surgeStep = 20 * time.Millisecond

func (s *surge) send(w *worker) {
	f := flight{from: w, at: s.now}
	for batch := min(max(w.backlog/w.shards, 230), 128<<10); w.backlog >= batch; w.backlog, f.cost = w.backlog-batch, f.cost+batch {
		if may, _ := w.MaySend(s.now); !may {
			break
		}
		f.trip = w.Sent(batch, s.now)
	}
	if f.cost > 0 && w.door.admits(&w.share, false) {
		w.door.charge(&w.share, f.cost)
		s.queue = append(s.queue, f)
	} else if f.cost > 0 {
		terms := w.door.governor.Refuse(&w.use, wire.Busy, s.now)
		w.Granted(wire.Credit{Bytes: terms.Credit, Pause: terms.Pause}, s.now)
		w.Landed(f.cost, s.now)
		w.backlog += f.cost
	}
}

func (s *surge) step(capacity, times int) {
	for _, w := range s.workers {
		w.backlog += times * w.perStep
		s.send(w)
	}
	s.now = s.now.Add(surgeStep)
	r := replies{acks: []wire.Ack{{Status: wire.Stored}}, byOutlet: []owed{{spans: make([]span, 1)}}}
	for s.room = min(s.room, 0) + capacity; len(s.queue) > 0 && s.room > 0; s.queue = s.queue[1:] {
		f, answer := s.queue[0], &r.byOutlet[0].spans[0]
		*answer, s.held = span{share: &f.from.share, since: f.at, cost: f.cost, trip: f.trip}, s.now.Sub(f.at)
		w := f.from
		w.door.governor.Answered(s.held, len(s.workers)/len(s.doors), s.now)
		w.door.settle(&r, s.now)
		w.Granted(wire.Credit{Bytes: answer.terms.Credit, Pause: answer.terms.Pause}, s.now)
		w.Held(s.held)
		w.Answered(s.held, s.now)
		w.Landed(f.cost, s.now)
		s.room, w.stored = s.room-f.cost, w.stored+f.cost
	}
}

// A crowd that may each send one batch keeps a queue, and fills the budget, however little credit it has.
func TestAHotShardKeepsItsShareOfDoorsThatACrowdOverloads(t *testing.T) {
	const steps, capacity = 1000, 120 << 20 / int(time.Second/surgeStep) // under half of what is offered
	s := surge{now: clock.Instant(time.Hour)}
	hot := &worker{door: &s.doors[0], shards: 1, perStep: 92_000} // a tenth of all
	for s.workers = []*worker{hot}; len(s.workers) < 40_000; {
		s.workers = append(s.workers, &worker{door: &s.doors[len(s.workers)%len(s.doors)], shards: 50, perStep: 20, backlog: len(s.workers) % 230})
	}
	for range 100 {
		s.step(capacity, 1)
	}
	before, longest := hot.stored, time.Duration(0)
	for i := range steps {
		if s.step(capacity, 6); i > steps/2 {
			longest = max(longest, s.held)
		}
	}
	if percent := 100 * (hot.stored - before) / (steps * capacity); percent < 9 || percent > 15 || longest > 1200*time.Millisecond {
		t.Errorf("the hot shard has stored %d%% of all, behind a queue of up to %v", percent, longest)
	}
}
