package query

import (
	"context"
	"sync"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// Topic is something that a long poll waits for. One field is set.
type Topic struct {
	Shard   string      // it is granted or given up
	Changed wire.Secret // the session has a change, or ends
	Ended   wire.Secret // the session ends
}

// Watchers are the long polls that wait for the state machine. An entry wakes only those that it concerns.
type Watchers struct {
	mu      sync.Mutex
	byTopic map[Topic]map[wake.Bell]struct{}
	name    []byte
	shards  int // after the last entry
}

func (ws *Watchers) add(woken wake.Bell, topics []Topic) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byTopic == nil {
		ws.byTopic = map[Topic]map[wake.Bell]struct{}{}
	}
	for _, t := range topics {
		if ws.byTopic[t] == nil {
			ws.byTopic[t] = map[wake.Bell]struct{}{}
		}
		ws.byTopic[t][woken] = struct{}{}
	}
}

func (ws *Watchers) remove(woken wake.Bell, topics []Topic) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, t := range topics {
		if delete(ws.byTopic[t], woken); len(ws.byTopic[t]) == 0 {
			delete(ws.byTopic, t)
		}
	}
}

// OnEntry is called under the lock of the machine that has just applied the entry.
func (ws *Watchers) OnEntry(m *state.Machine, out *state.Outcome) {
	// A pool with partitions never grants its own shards, so whoever awaits one must hear when it is made.
	poolGrew := out.Sets && m.LivingShards() > ws.shards
	if ws.shards = m.LivingShards(); out.Barred || poolGrew {
		ws.wakeAll()
	}
	if len(out.Moved)+len(out.Closed)+len(out.Notices) == 0 {
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(ws.byTopic) == 0 {
		return
	}
	for _, id := range out.Moved {
		ws.name = m.AppendName(ws.name[:0], id)
		ws.wake(Topic{Shard: string(ws.name)})
	}
	for _, secret := range out.Closed {
		ws.wake(Topic{Ended: secret})
	}
	for _, n := range out.Notices {
		ws.wake(Topic{Changed: n.Secret})
	}
}

func (ws *Watchers) wakeAll() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for t := range ws.byTopic {
		ws.wake(t)
	}
}

func (ws *Watchers) wake(t Topic) {
	for woken := range ws.byTopic[t] {
		woken.Ring()
	}
	delete(ws.byTopic, t)
}

// Until calls look at once, after any topic that it returned has come, and when ctx ends. It stops
// when look returns no topic.
func (r *Readers) Until(ctx context.Context, look func(*state.Machine) []Topic) error {
	woken := wake.NewBell()
	for {
		var topics []Topic
		over := ctx.Err() != nil
		_, err := r.server.View(func(m *state.Machine) error {
			if topics = look(m); !over && len(topics) > 0 {
				r.Watchers.add(woken, topics) // under the machine's lock, so that no entry comes between
			}
			return nil
		})
		if err != nil || over || len(topics) == 0 {
			return err
		}
		select {
		case <-woken:
		case <-ctx.Done():
		}
		r.Watchers.remove(woken, topics)
	}
}

// Topics returns how many topics are waited for.
func (ws *Watchers) Topics() int {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return len(ws.byTopic)
}
