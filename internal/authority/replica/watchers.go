package replica

import (
	"context"
	"sync"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// topic is something that a long poll waits for. One field is set.
type topic struct {
	shard   string      // it is granted or given up
	changed wire.Secret // the session has a change, or ends
	ended   wire.Secret // the session ends
}

// watchers are the long polls that wait for the state machine. An entry wakes only those that it concerns.
type watchers struct {
	mu      sync.Mutex
	byTopic map[topic]map[wake.Bell]struct{}
	name    []byte
	shards  int // after the last entry
}

func (ws *watchers) add(woken wake.Bell, topics []topic) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byTopic == nil {
		ws.byTopic = map[topic]map[wake.Bell]struct{}{}
	}
	for _, t := range topics {
		if ws.byTopic[t] == nil {
			ws.byTopic[t] = map[wake.Bell]struct{}{}
		}
		ws.byTopic[t][woken] = struct{}{}
	}
}

func (ws *watchers) remove(woken wake.Bell, topics []topic) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, t := range topics {
		if delete(ws.byTopic[t], woken); len(ws.byTopic[t]) == 0 {
			delete(ws.byTopic, t)
		}
	}
}

// onEntry is called under the lock of the machine that has just applied the entry.
func (ws *watchers) onEntry(m *state.Machine, out *state.Outcome) {
	// A pool with partitions never grants its own shards, so whoever awaits one must hear when it is made.
	poolGrew := out.Sets && m.Shards() > ws.shards
	if ws.shards = m.Shards(); out.Barred || poolGrew {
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
		ws.wake(topic{shard: string(ws.name)})
	}
	for _, secret := range out.Closed {
		ws.wake(topic{ended: secret})
	}
	for _, n := range out.Notices {
		ws.wake(topic{changed: n.Secret})
	}
}

func (ws *watchers) wakeAll() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for t := range ws.byTopic {
		ws.wake(t)
	}
}

func (ws *watchers) wake(t topic) {
	for woken := range ws.byTopic[t] {
		woken.Ring()
	}
	delete(ws.byTopic, t)
}

// until calls look at once, after any topic that it returned has come, and when ctx ends. It stops
// when look returns no topic.
func (r *Replica) until(ctx context.Context, look func(*state.Machine) []topic) error {
	woken := wake.NewBell()
	for {
		var topics []topic
		over := ctx.Err() != nil
		_, err := r.view(func(m *state.Machine) error {
			if topics = look(m); !over && len(topics) > 0 {
				r.watchers.add(woken, topics) // under the machine's lock, so that no entry comes between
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
		r.watchers.remove(woken, topics)
	}
}
