package query

import (
	"context"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A server that has started while a block was behind has no note of that block's next event, and reads its time.
// The block keeps that age as it goes on, until the next read.

const (
	// A list of pools waits this long for the first reads.
	datingWait = 2 * time.Second
	// The reads in the background take at most a twentieth of the time.
	leastDatingRest, longestDatingRest = time.Second, time.Minute
)

type blockOf struct {
	pool, inbox string
	block       int
}

type nextEvent struct {
	blockOf
	seq   wire.Seq
	floor wire.Token
}

type eventDate struct {
	seq wire.Seq
	at  time.Duration // in service time
}

// date returns the last that was read for the event's block, or none.
func (n *inboxNotes) date(e nextEvent) eventDate {
	n.mu.Lock()
	defer n.mu.Unlock()
	if e.floor != n.floor {
		return eventDate{}
	}
	return n.dates[e.blockOf]
}

func (n *inboxNotes) setDate(e nextEvent, at time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.dates == nil {
		n.dates = map[blockOf]eventDate{}
	}
	if e.floor == n.floor {
		n.dates[e.blockOf] = eventDate{e.seq, at}
	}
}

// KeepDating works until ctx ends.
func (r *Readers) KeepDating(ctx context.Context) {
	for rest := leastDatingRest; clock.Sleep(ctx, r.cfg.Clock, rest) == nil; {
		began := r.cfg.Clock.Now()
		var pools []string
		_, _ = r.server.View(func(m *state.Machine) error {
			if len(m.Inboxes()) > 0 {
				_, pools = m.Readers()
			}
			return nil
		})
		for _, pool := range pools {
			r.date(ctx, pool, true)
		}
		rest = min(max(20*r.cfg.Clock.Now().Sub(began), leastDatingRest), longestDatingRest)
	}
}

// date reads the next events of a pool's blocks whose ages are unknown, and with again also of those that have gone on. It passes over failures.
func (r *Readers) date(ctx context.Context, pool string, again bool) {
	all, unread, _ := r.backlogs(r.server.View, pool, anyName)
	for _, e := range unread {
		if !again && !all[e.block].GetAgeUnknown() || ctx.Err() != nil {
			continue
		}
		var s stream
		r.server.Peek(func(m *state.Machine) {
			if id, ok := m.Lookup(fmt.Sprintf("%s/%d", e.inbox, e.block)); ok {
				s = streamOf(m, id)
			}
		})
		if first, found, _ := (Call{Readers: r, ctx: ctx}).firstHeld(ctx, s, e.seq, s.end); found {
			r.inboxes.setDate(e, time.Duration(first.ServiceMilli)*time.Millisecond)
		}
	}
}

func anyName(*state.Machine, string) bool { return true }
