package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// One goroutine serves all pushes that have reached the end of their streams. In each pass it reads and codes a stream's new
// events once, and writes once to each door. It does only the plain case, and hands any other back to the push's own goroutine.
const (
	// Passes begin at least this far apart.
	passGap = 2 * time.Millisecond
	// With fewer cores than these, they also rest for as long as they took, which leaves most of the server to appends. On a larger one
	// that would only double each stall, and leave the next pass twice as much. See journal/disk-and-collector.md.
	restlessCores = 4
	// A connection gets so many bytes in a pass. Past that, its pushes take turns like other reads.
	passBytes = 4 << 20
	// So many streams are looked up under one hold of the state machine.
	passStreams = 128
	// While it pushes, a server shows this often that it keeps up with a majority.
	confirmEvery = 200 * time.Millisecond
)

// pusher is the state of that goroutine.
type pusher struct {
	Call
	taken map[flow]int // bytes
	doors []*wire.Outbox
	// page has a stream's coded events, which begin at starts, and then the other fields of a ReadResponse.
	page   []byte
	starts []int
}

// ServeFollowers runs the passes until ctx ends.
func (r *Readers) ServeFollowers(ctx context.Context) {
	var confirming sync.WaitGroup
	defer confirming.Wait()
	pushed := wake.NewBell()
	confirming.Go(func() { r.confirm(ctx, pushed) })

	p, clk := pusher{Call: Call{Readers: r, ctx: ctx, local: true}, taken: map[flow]int{}}, clock.Steady(r.cfg.Clock)
	for grown := []*followed(nil); r.Tailers.queued.Wait(ctx); {
		began := clk.Now()
		grown = r.Tailers.takeGrown(grown)
		var worked time.Duration
		for some := range slices.Chunk(grown, passStreams) {
			worked += p.serve(some)
		}
		for _, door := range p.doors {
			door.Flush()
		}
		clear(p.taken)
		p.doors = slices.Delete(p.doors, 0, len(p.doors))
		pushed.Ring()
		_ = clock.Sleep(ctx, clk, pauseAfterPass(clk.Now().Sub(began), worked, r.cfg.Cores))
	}
}

// pauseAfterPass takes how long a pass took, and for how much of that it worked.
func pauseAfterPass(took, worked time.Duration, cores int) time.Duration {
	if cores >= restlessCores {
		worked = 0
	}
	return max(min(passGap-took, passGap), min(worked, confirmEvery))
}

// confirm ends all pushes if a barrier fails, so that their readers go to another server.
func (r *Readers) confirm(ctx context.Context, pushed wake.Bell) {
	for pushed.Wait(ctx) && clock.Sleep(ctx, r.cfg.Clock, confirmEvery) == nil {
		if r.server.Barrier(ctx) != nil {
			r.doubts.Add(1)
			r.Tailers.wakeAll()
		}
	}
}

// serve returns how long it worked.
func (p *pusher) serve(grown []*followed) time.Duration {
	streams := make([]stream, len(grown))
	_, _ = p.server.View(func(m *state.Machine) error { // after an error no stream exists
		log := m.Log()
		for i, f := range grown {
			if id, exists := m.Lookup(f.name); exists {
				streams[i] = streamOf(m, id)
				streams[i].log = log
			}
			f.authorize(m)
		}
		return nil
	})
	for _, s := range streams {
		if p.isHere(s) {
			p.nodes.AwaitOwn(p.ctx, s.eventSources[0])
		}
	}
	began := p.cfg.Clock.Now()
	for i, s := range streams {
		p.serveStream(grown[i], s)
	}
	return p.cfg.Clock.Now().Sub(began)
}

func (p *pusher) isHere(s stream) bool {
	return s.exists && p.nodes.AnswersItself(s.eventSources[0], false)
}

func (p *pusher) serveStream(stream *followed, s stream) {
	from := s.end
	stream.mu.Lock()
	for f := range stream.followers {
		from = min(from, f.next)
	}
	stream.mu.Unlock()
	if !p.code(s, from) {
		from = s.end
	}
	stream.mu.Lock()
	defer stream.mu.Unlock()
	for f := range stream.followers {
		if !f.goesOnIn(s) || !f.rights.good || f.next < from || f.next < s.end && !p.send(f, p.page[p.starts[f.next-from]:], s.end) {
			delete(stream.followers, f)
			f.handedBack.Ring()
		}
	}
}

// code reports whether the page has all of a stream's events from a number on.
func (p *pusher) code(s stream, from wire.Seq) bool {
	if from == s.end || from < s.first || !p.isHere(s) {
		return false
	}
	p.page, p.starts, s.eventSources = p.page[:0], p.starts[:0], s.eventSources[:1]
	index := s.index
	err := p.readEvents(p.ctx, s, from, s.end, func(e storage.Event) bool {
		p.starts, index = append(p.starts, len(p.page)), e.Index
		p.page = appendEvent(p.page, readEvents, e)
		return len(p.page) < PageBytes
	})
	p.page = s.endPage(p.page, s.end, index)
	return err == nil && from+wire.Seq(len(p.starts)) == s.end
}

// send reports whether there was room for the page.
func (p *pusher) send(f *follower, page []byte, next wire.Seq) bool {
	conn := flow{door: f.door, caller: f.caller}
	if p.taken[conn] += len(page); p.taken[conn] > passBytes || len(page) > f.pageBytes || f.push.room.Load() <= 0 || f.door.Queued() >= doorBacklog {
		return false
	}
	p.usages.count(f.key, len(page))
	f.door.Stage(wire.TypeReply, func(b []byte) []byte {
		b = f.push.stamp(wire.AppendID(b, f.id), len(page), true)
		return appendBytes(b, responseRead, page)
	})
	if f.next, f.pushedAt = next, p.cfg.Clock.Now(); !slices.Contains(p.doors, f.door) {
		p.doors = append(p.doors, f.door)
	}
	return true
}
