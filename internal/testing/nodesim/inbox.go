package nodesim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
)

// The inbox remembers so few producers that it forgets some all the time.
const inboxName, inboxProducers = "inbox", 6

var inboxShards = []string{"inbox/0", "inbox/1", "inbox/2"}

// published is all that producers were told, and where readers have found their events.
type published struct {
	mu        sync.Mutex
	confirmed map[string]uint64 // one past each producer's last
	places    map[string]place  // by payload; the token stands for the partition
	payloads  map[place]string
	// overtaken has each refusal to confirm repeats. It is right only if the inbox has a certain later event, from another process.
	overtaken []overtaken
}

type overtaken struct {
	producer string
	number   uint64 // of that event
	refusal  error
}

// neededToCompare reports whether the error refuses repeats for want of a comparison, and what the inbox must have for that to be right.
func neededToCompare(producer *driftproof.Producer, first uint64, err error) (number uint64, refused bool) {
	if producer == nil || !errors.Is(err, driftproof.ErrConflict) {
		return 0, false
	} else if first > 1 && strings.Contains(err.Error(), "cannot compare") {
		return first + 1, true // the inbox's latest event is always compared
	}
	return producer.Next(), producer.Uncompared() > 0 && strings.Contains(err.Error(), "were not compared")
}

// processesByID has every process that has used each id.
type processesByID struct {
	mu  sync.Mutex
	all map[string][]*driftproof.Producer
}

func (p *processesByID) add(producer *driftproof.Producer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.all == nil {
		p.all = map[string][]*driftproof.Producer{}
	}
	if producer != nil {
		p.all[producer.ID()] = append(p.all[producer.ID()], producer)
	}
}

func (p *processesByID) anotherSent(than *driftproof.Producer, number uint64) bool {
	p.mu.Lock()
	all := p.all[than.ID()]
	p.mu.Unlock()
	return slices.ContainsFunc(all, func(other *driftproof.Producer) bool { return other != than && other.Next() > number })
}

func publishedEvent(producer string, number uint64) driftproof.Message {
	return driftproof.Message{Subject: fmt.Sprint("parcel ", number%7), Data: fmt.Append(nil, producer, " ", number)}
}

func (w *world) makeInbox(c *driftproof.Client) {
	w.must(c.Admin().PutInbox(context.Background(), driftproof.Inbox{Name: inboxName, Partitions: len(inboxShards), Producers: inboxProducers}), "making the inbox")
}

// produce publishes until the load ends. Each round plays a new process, which often has the id of an earlier one, and sends again
// what that has stored or still has on its way.
func (w *world) produce(name string) {
	ctx, d := context.Background(), newDice(w.seed, name)
	p, c := w.newClient(name)
	ids := []string{name}
	var mustResume sync.Map
	var processes processesByID
	var sending sync.WaitGroup
	defer sending.Wait()
	for p.rest(w.loaded, d.upTo(500*time.Millisecond)) {
		id := pick(d, "", name, ids[max(len(ids)-1-d.IntN(4), 0)])
		var producer *driftproof.Producer
		var options driftproof.ProducerOptions
		earlier := w.recoveries.count()
		mayStop := func(err error) bool {
			// Only a process that another has overtaken meets repeats that it cannot compare, or stops among them. The next then resumes.
			if number, refused := neededToCompare(producer, options.First, err); refused && processes.anotherSent(producer, number) {
				w.inbox.mu.Lock()
				defer w.inbox.mu.Unlock()
				w.inbox.overtaken = append(w.inbox.overtaken, overtaken{producer.ID(), number, err})
				mustResume.Store(producer.ID(), true)
				return true
			} else if id != name {
				return errors.Is(err, driftproof.ErrForgotten)
			}
			return w.stoppedByRecovery(err, earlier)
		}
		w.inbox.mu.Lock()
		first := max(w.inbox.confirmed[id], 1)
		w.inbox.mu.Unlock()
		options = driftproof.ProducerOptions{ID: id, First: first - d.Uint64N(min(first, 4))}
		if _, refused := mustResume.LoadAndDelete(id); refused {
			options = driftproof.ProducerOptions{ID: id, Resume: true}
		}
		producer, err := c.NewProducer(ctx, inboxName, options)
		processes.add(producer)
		for n := pick(d, 1, 5, 20); n > 0 && err == nil; n-- {
			err = producer.Send(ctx, publishedEvent(producer.ID(), producer.Next()))
			p.rest(ctx, d.upTo(time.Microsecond, 20*time.Millisecond))
		}
		if !mayStop(err) {
			w.must(err, name+" publishing")
		}
		if producer == nil {
			continue
		}
		ids = append(ids, producer.ID())
		sending.Go(func() {
			next, err := producer.Flush(ctx)
			if !mayStop(err) {
				w.must(err, name+" flushing")
			}
			w.inbox.mu.Lock()
			defer w.inbox.mu.Unlock()
			w.inbox.confirmed[producer.ID()] = max(w.inbox.confirmed[producer.ID()], next)
		})
	}
}

// sawPublished is ledger.saw for an event of the inbox.
func (w *world) sawPublished(who string, e driftproof.Event) (producer string, number uint64) {
	_, _ = fmt.Sscan(string(e.Data), &producer, &number) // or else the comparison fails
	if want := publishedEvent(producer, number); e.Subject != want.Subject || string(e.Data) != string(want.Data) {
		w.failf("promise 2: %s got %q about %q as number %d of %s, which nobody published", who, e.Data, e.Subject, e.Seq, e.Shard)
	}
	w.ledger.with(e.Shard, func(s *stream) { s.end = max(s.end, e.Seq+1) })
	in, here, payload := &w.inbox, place{token(e.Shard[len(e.Shard)-1]), e.Seq}, string(e.Data)
	in.mu.Lock()
	defer in.mu.Unlock()
	if other, seen := in.places[payload]; seen && other != here {
		w.failf("promise 6: %s got %q as number %d of %s, and it also has the number %d", who, payload, e.Seq, e.Shard, other.seq)
	} else if other, seen := in.payloads[here]; seen && other != payload {
		w.failf("promise 2: number %d of %s was %q, and %s got %q", e.Seq, e.Shard, other, who, payload)
	}
	in.places[payload], in.payloads[here] = here, payload
	return producer, number
}

func isPublished(e driftproof.Event) bool { return strings.HasPrefix(e.Shard, inboxName+"/") }

// checkInbox requires each producer's first so many events, with all that were confirmed, and in order within each partition.
func (w *world) checkInbox(c *driftproof.Client) {
	count, highest := map[string]uint64{}, map[string]uint64{}
	for _, shard := range inboxShards {
		last := map[string]uint64{}
		for e, err := range c.Read(context.Background(), shard, driftproof.ReadOptions{From: 1}) {
			w.must(err, "reading "+shard)
			producer, number := w.sawPublished("the inbox's last reader", e)
			if number <= last[producer] {
				w.failf("in %s, event %d of %s comes after its event %d", shard, number, producer, last[producer])
			}
			last[producer], count[producer], highest[producer] = number, count[producer]+1, max(highest[producer], number)
		}
	}
	w.inbox.mu.Lock()
	defer w.inbox.mu.Unlock()
	for producer, next := range w.inbox.confirmed {
		if count[producer] != highest[producer] || next > highest[producer]+1 {
			w.failf("promise 1: %d events of %s were confirmed, and the inbox has %d of its first %d", next-1, producer, count[producer], highest[producer])
		}
	}
	for _, o := range w.inbox.overtaken {
		if highest[o.producer] < o.number {
			w.failf("promise 6: the inbox lacks event %d of %s, so it could have compared the repeats: %v", o.number, o.producer, o.refusal)
		}
	}
	w.notef("the inbox has %d events of %d producers, and %d processes were overtaken", len(w.inbox.places), len(count), len(w.inbox.overtaken))
}
