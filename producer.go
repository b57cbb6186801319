package driftproof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/client/producer"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// ErrForgotten means that an inbox no longer remembers a producer, since many others have published after it. Nothing more is
// stored under its id, so go on with a new producer.
var ErrForgotten = errors.New("the inbox has forgotten the producer")

// ProducerOptions let a producer go on where an earlier process stopped. With none, the inbox issues a new id.
type ProducerOptions struct {
	// ID is an earlier Producer.ID, or a name of your own, such as that of the file that is being published. Under one id, a number
	// must stand for the same event in every process. The events whose numbers the inbox has already are confirmed, and not stored again.
	// An inbox never forgets a name, and so takes a limited number of them. A recovery of the cluster stops every producer
	// that has a name, with ErrConflict.
	ID string
	// First is the number of the first event that this process sends. The default is 1, or with Resume the first that the inbox lacks.
	First  uint64
	Resume bool
}

// Producer publishes to one inbox. It needs no session and no closing. It numbers its events, and sends each again until it is stored.
// They are stored once, and those of one partition in the order of the calls. If one is not stored, no later one is.
type Producer struct {
	client *Client
	id     string

	// The client's lock guards these.
	core    *producer.Producer
	changed wake.Signal
	blocked line
	report  report
	waiters []publishWaiter // by end
}

type publishWaiter struct {
	end  uint64
	done chan struct{}
}

// NewProducer looks up an inbox, and returns a producer for it.
func (c *Client) NewProducer(ctx context.Context, name string, o ProducerOptions) (*Producer, error) {
	if o.ID == "" && (o.First > 1 || o.Resume) || o.First != 0 && o.Resume {
		return nil, invalid(errors.New("a producer takes at most one of First and Resume, and either needs an ID"))
	}
	if err := checkNames(name, cmp.Or(o.ID, name)); err != nil {
		return nil, err
	}
	reply, err := c.call(ctx, &pb.Request{Body: &pb.Request_FindInbox{FindInbox: &pb.FindInboxRequest{Inbox: name, Producer: o.ID}}}, 0)
	if err != nil {
		return nil, err
	}
	found := reply.GetInbox()
	if o.Resume {
		o.First = found.GetNext()
	}
	p := &Producer{client: c, id: cmp.Or(o.ID, inbox.IssueID(found.GetBirth(), rand.Uint64()))}
	if p.core, err = producer.New(producerHost{c.core, p}, &pb.FindInboxRequest{Inbox: name, Producer: p.id}, found, max(o.First, 1)); err != nil {
		return nil, publishCause(err)
	}
	p.core.Sole = o.ID == ""
	return p, nil
}

// ID returns the producer's id.
func (p *Producer) ID() string { return p.id }

// Next returns the number that the next event gets. These numbers are the producer's own, and not those of a partition.
func (p *Producer) Next() uint64 {
	p.client.lock()
	defer p.client.unlock()
	return p.core.Next()
}

// Uncompared counts the events that were confirmed only because the inbox has their numbers. It falls to 0 when a producer that
// began at 1 reaches the latest event under its id, since all are compared then. If your source ends sooner, it may not be the one
// that was published before.
func (p *Producer) Uncompared() uint64 {
	p.client.lock()
	defer p.client.unlock()
	return p.core.Uncompared()
}

// Publish returns once the events are durable. Many goroutines may call it at once, and their events then travel together.
// Any error matches ErrNotStored or ErrOutcomeUnknown. If ctx ends during the wait, the events stay on their way.
func (p *Producer) Publish(ctx context.Context, messages ...Message) error {
	end, err := p.send(ctx, messages)
	if err == nil {
		_, err = p.Await(ctx, end-1)
	}
	return err
}

// Send is Publish without the wait for the outcome, which Flush and Await give. It copies the events, and waits only while
// about 4 MiB are unconfirmed. Any error, from ctx too, matches ErrNotStored and means that these events were not taken.
func (p *Producer) Send(ctx context.Context, messages ...Message) error {
	_, err := p.send(ctx, messages)
	return err
}

func (p *Producer) send(ctx context.Context, messages []Message) (end uint64, err error) {
	if err := wire.CheckMessages(nil, messages); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotStored, invalid(err))
	}
	c := p.client
	c.driver.LockToAppend()
	defer c.unlock()
	var call *blockedCall
	defer func() { p.blocked.leave(call) }()
	for {
		if err := p.refusal(ctx); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrNotStored, publishCause(err))
		}
		if p.blocked.admits(call) && !p.core.Full() {
			c.driver.MayWrite()
			c.producers[p] = struct{}{}
			p.core.Add(messages)
			return p.core.Next(), nil
		}
		if call == nil {
			call = p.blocked.join()
		}
		var changed <-chan struct{} = call.turn
		if p.blocked.admits(call) {
			changed = p.changed.Wait()
		}
		c.unlock()
		_ = await(ctx, changed) // the next round reports the context's end
		c.driver.LockToAppend()
	}
}

// refusal says why a call gets no numbers, and the caller must return that.
func (p *Producer) refusal(ctx context.Context) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case p.core.Err() != nil:
		return p.failure()
	case p.client.sealed:
		return ErrClosed
	}
	return p.client.core.Err()
}

// Flush is Await for the last event that was sent, including by the calls that are still waiting for room. Closing the client flushes too.
func (p *Producer) Flush(ctx context.Context) (next uint64, err error) {
	c := p.client
	c.lock()
	call := p.blocked.join()
	c.unlock()
	err = await(ctx, call.turn)
	c.lock()
	p.blocked.leave(call)
	if err != nil {
		defer c.unlock()
		return p.core.Stored(), p.unknown(err)
	}
	last := p.core.Next() - 1
	c.unlock()
	return p.Await(ctx, last)
}

// Await waits until the event with this number is durable, and returns one past the last number that is known to be. Any error
// matches ErrOutcomeUnknown. Unless it comes from ctx, the producer has stopped, and a new one with its ID can go on from that number.
func (p *Producer) Await(ctx context.Context, number uint64) (next uint64, err error) {
	c := p.client
	c.lock()
	defer c.unlock()
	if p.core.Stored() <= number && p.core.Err() == nil {
		w := publishWaiter{number + 1, make(chan struct{})}
		at, _ := slices.BinarySearchFunc(p.waiters, w, func(a, b publishWaiter) int { return cmp.Compare(a.end, b.end) })
		p.waiters = slices.Insert(p.waiters, at, w)
		c.unlock()
		err = await(ctx, w.done)
		if c.lock(); err != nil {
			p.waiters = slices.DeleteFunc(p.waiters, func(other publishWaiter) bool { return other == w })
		}
	}
	if next = p.core.Stored(); next > number {
		return next, nil
	}
	return next, p.unknown(cmp.Or(p.failure(), err))
}

// unknown returns the error about the events that are not confirmed.
func (p *Producer) unknown(cause error) error {
	return fmt.Errorf("publishing from number %d on: %w: %w", p.core.Stored(), ErrOutcomeUnknown, p.client.withObstacles(publishCause(cause)))
}

// failure returns why the producer has stopped, for the caller to report. If none does, closing the client will.
func (p *Producer) failure() error {
	if p.core.Err() != nil {
		p.client.unreported.told(&p.report)
	}
	return p.core.Err()
}

func publishCause(err error) error {
	if pb.CodeOf(err) == pb.Code_CODE_CONFLICT {
		return &refusal{ErrConflict, err.Error()}
	}
	return public(err)
}

type producerHost struct {
	*holder.Core
	p *Producer
}

func (h producerHost) After(d time.Duration, f func()) {
	c := h.p.client
	c.clock.AfterFunc(d/2+rand.N(d+1), func() {
		c.lock()
		defer c.unlock()
		f()
	})
}

func (h producerHost) Changed() {
	p := h.p
	stopped, woken := p.core.Err() != nil, 0
	for ; woken < len(p.waiters) && (stopped || p.waiters[woken].end <= p.core.Stored()); woken++ {
		close(p.waiters[woken].done)
	}
	p.waiters = p.waiters[woken:]
	p.client.unreported.noteRepeats(&p.report, p.id, !stopped && p.core.AmongRepeats())
	if stopped {
		p.client.unreported.note(&p.report, p.unknown(p.core.Err()))
	} else {
		h.Published()
	}
	if p.changed.Fire(); stopped || p.core.Stored() == p.core.Next() {
		delete(p.client.producers, p)
	}
}
